// gRPC with mutual TLS, which is the only kind there is. In tests, credentials come from pki/authority.h:
//   Authority authority;
//   RpcServer server("127.0.0.1:0", authority.Issue({Role::kCollector, "c1"}), {&service});
//   auto channel = Dial(server.address(), {Role::kCollector, "c1"}, authority.Issue({Role::kAgent, "h1"}));
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <grpcpp/server_context.h>

#include <functional>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"

namespace ripplemap {

class Acceptor;

// Neither end sends or takes a longer message.
inline constexpr int kMaxMessageBytes = 64 << 20;

// A connection is begun afresh if its handshake takes this long, or its server's machine acknowledges nothing
// for this long.
inline constexpr Micros kDialPatience = 3 * kSecond;

// Serves until it is destroyed, which cancels the calls in flight and waits for their handlers.
class RpcServer {
 public:
  // Who can connect: only holders of a certificate from the same authority, or also those who show none.
  enum class Callers { kCertified, kAnybody };

  // Each handler must check its
  // caller with Authorize. The services must outlive the server. Throws Error if it can't listen.
  RpcServer(const std::string& listen, const Credentials& credentials,
            const std::vector<grpc::Service*>& services,
            const std::function<void(grpc::ServerBuilder&)>& customize = {},
            Callers callers = Callers::kCertified);
  ~RpcServer();

  // Cancels the calls in flight. Asynchronous ones must then be finished before the server is destroyed.
  void Shutdown();

  // As `listen`, but with port 0 replaced by the one chosen.
  const std::string& address() const { return address_; }

 private:
  std::string address_;
  std::unique_ptr<grpc::Service> notice_board_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<Acceptor> acceptor_;
};

// OK if the caller's certificate has one of the roles and is not revoked, or else PERMISSION_DENIED. Fills
// `caller` if given. A stream that lasts should ask again for each message.
grpc::Status Authorize(const grpc::ServerContextBase& context, std::initializer_list<Role> roles,
                       Identity* caller = nullptr);
// Empty if the caller has shown none. It lasts as long as the call.
std::string_view CertificateOf(const grpc::ServerContextBase& context);
// Whom the caller's certificate names, even if it is revoked.
std::optional<Holder> CallerOf(const grpc::ServerContextBase& context);

// A channel with a connection of its own, made on first use, which only `server` can answer, or any of its
// role if it has no name. A broken connection is tried again every 250 ms. A frozen server is noticed only by
// a call's deadline, or by a WatchedChannel.
std::shared_ptr<grpc::Channel> Dial(const std::string& address, const Identity& server,
                                    const Credentials& credentials, Micros patience = kDialPatience);
std::shared_ptr<grpc::Channel> Dial(const pb::Peer& peer, Role role, const Credentials& credentials);
// A channel that anybody can answer, for fetching what the caller has another way to check.
std::shared_ptr<grpc::Channel> DialStranger(const std::string& address);

// A context for one call, which fails after `timeout`:  stub->Get(Within(kSecond).get(), request, &reply)
std::unique_ptr<grpc::ClientContext> Within(Micros timeout);

// How long a message takes to send over the slowest link that we allow for, of 256 kbit/s.
constexpr Micros UploadTime(size_t bytes) { return static_cast<Micros>(bytes) * kSecond / 32'000; }

// Throws Error("<what>: <the status's message>") unless the status is OK.
void CheckRpc(const grpc::Status& status, std::string_view what);

}  // namespace ripplemap
