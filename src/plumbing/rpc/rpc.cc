#include "plumbing/rpc/rpc.h"

#include <absl/synchronization/mutex.h>
#include <grpc/support/log.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/impl/service_type.h>

#include <algorithm>
#include <limits>

#include "plumbing/base/acceptor.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/error.h"
#include "plumbing/base/log.h"
#include "plumbing/pki/revocations.h"
#include "plumbing/rpc/notice_board.h"
#include "plumbing/rpc/tls.h"

namespace ripplemap {
namespace {

// gRPC 1.51 crashes if one of its threads stalls from one keepalive ping to the next, so none is ever due. It
// sets TCP_USER_TIMEOUT only while they are on.
constexpr int kNeverMs = std::numeric_limits<int>::max() - 1;
constexpr int kFirstReconnectMs = 100;
constexpr int kSlowestReconnectMs = 250;
// gRPC's own tuning of the windows answers many messages with a ping, so only readers of records have it.
// Without it a connection's window stays at 64 KiB, and a longer message waits for one round trip a MiB.
constexpr int kStreamWindowBytes = 4 << 20;
constexpr int kFrameBytes = 1 << 20;

// While every call fails at once, a process that only makes calls has no thread that moves a reconnection on,
// but for gRPC's backup poller. At its default of 5 s each handshake would time out. gRPC reads this at its
// start.
[[maybe_unused]] const int kBackupPollSet = setenv("GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS", "100", 1);
void PrepareGrpc() {
  // Debian builds Abseil with its deadlock detector on, which makes every lock in gRPC take a global one.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  // gRPC logs each refused handshake and broken connection as an error. Callers learn both from a status.
  gpr_set_log_function([](gpr_log_func_args* entry) { LogDebug("grpc", {{"detail", entry->message}}); });
}

std::chrono::system_clock::time_point After(Micros duration) {
  return std::chrono::system_clock::now() + std::chrono::microseconds(duration);
}

}  // namespace

RpcServer::RpcServer(const std::string& listen, const Credentials& credentials,
                     const std::vector<grpc::Service*>& services,
                     const std::function<void(grpc::ServerBuilder&)>& customize, Callers callers)
    : notice_board_(NewNoticeBoard(credentials.authority)) {
  PrepareGrpc();
  std::optional<Endpoint> endpoint = Endpoint::Parse(listen);
  if (!endpoint) throw Error("can't listen on \"{}\": expected ADDRESS:PORT", listen);

  grpc::ServerBuilder builder;
  // gRPC's own listener stops for good the first time that it runs out of descriptors.
  acceptor_ = std::make_unique<Acceptor>(InBothFamilies(*endpoint));
  const std::shared_ptr handover = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      ServerTls(credentials, /*needs_certificate=*/callers == Callers::kCertified));
  builder.SetMaxReceiveMessageSize(kMaxMessageBytes).SetMaxSendMessageSize(kMaxMessageBytes);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kNeverMs);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kStreamWindowBytes);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, kFrameBytes);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  for (grpc::Service* service : services) builder.RegisterService(service);
  builder.RegisterService(notice_board_.get());
  if (customize) customize(builder);
  server_ = builder.BuildAndStart();
  if (!server_) throw Error("can't serve on {}", listen);
  acceptor_->Start([handover](int socket) {
    WatchClient(socket);
    grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters connection;
    connection.fd = socket;
    handover->HandleNewConnection(&connection);
  });
  endpoint->port = acceptor_->port();
  address_ = endpoint->ToString();
}

RpcServer::~RpcServer() { Shutdown(); }

void RpcServer::Shutdown() {
  acceptor_.reset();
  server_->Shutdown(After(0));
}

std::string_view CertificateOf(const grpc::ServerContextBase& context) {
  const std::shared_ptr<const grpc::AuthContext> auth = context.auth_context();
  if (!auth) return {};
  const std::vector<grpc::string_ref> certificates =
      auth->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  if (certificates.empty()) return {};
  return {certificates.front().data(), certificates.front().size()};
}

grpc::Status Authorize(const grpc::ServerContextBase& context, std::initializer_list<Role> roles,
                       Identity* caller) {
  const std::string_view certificate = CertificateOf(context);
  if (certificate.empty()) return {grpc::PERMISSION_DENIED, "this call needs a certificate"};
  Identity identity;
  if (grpc::Status status = CheckStanding(certificate, identity); !status.ok()) return status;
  // Nodes don't wait, since they bring the news.
  if (identity.role == Role::kOperator || identity.role == Role::kReader) {
    KnownRevocations().AwaitNews();
    if (grpc::Status status = CheckStanding(certificate, identity); !status.ok()) return status;
  }
  if (std::ranges::find(roles, identity.role) == roles.end()) {
    return {grpc::PERMISSION_DENIED,
            fmt::format("the {} role may not make this call", RoleName(identity.role))};
  }
  if (caller != nullptr) *caller = std::move(identity);
  return grpc::Status::OK;
}

std::optional<Holder> CallerOf(const grpc::ServerContextBase& context) {
  const std::string_view certificate = CertificateOf(context);
  return certificate.empty() ? std::nullopt : CachedHolderOf(certificate);
}

namespace {

grpc::ChannelArguments ArgumentsFor(Micros patience, bool tunes_windows = false) {
  const int patience_ms = static_cast<int>(patience / kMillisecond);
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  arguments.SetMaxSendMessageSize(kMaxMessageBytes);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // The retry filter aborts the process if a stream ends with no status, as when etcd stops. Callers retry.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kNeverMs);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, patience_ms);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kFirstReconnectMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kSlowestReconnectMs);
  // Despite its name, this is the time limit of one attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, patience_ms);
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, tunes_windows ? 1 : 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kStreamWindowBytes);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, kFrameBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  return arguments;
}

}  // namespace

std::shared_ptr<grpc::Channel> Dial(const std::string& address, const Identity& server,
                                    const Credentials& credentials, Micros patience) {
  PrepareGrpc();
  const bool may_read = server.role == Role::kCollector && !credentials.certificate.empty();
  const std::optional<Holder> own = may_read ? CachedHolderOf(credentials.certificate) : std::nullopt;
  grpc::ChannelArguments arguments = ArgumentsFor(patience, own && own->identity.role != Role::kAgent);
  if (!server.name.empty()) arguments.SetSslTargetNameOverride(server.ServerName());
  const auto standing = std::make_shared<ServerStanding>();
  std::vector<std::unique_ptr<grpc::experimental::ClientInterceptorFactoryInterface>> guards;
  guards.push_back(CallGuard(standing));
  return grpc::experimental::CreateCustomChannelWithInterceptors(
      "dns:///" + address, ClientTls(credentials, server, standing), arguments, std::move(guards));
}

std::shared_ptr<grpc::Channel> DialStranger(const std::string& address) {
  PrepareGrpc();
  return grpc::CreateCustomChannel("dns:///" + address, TrustingTls(), ArgumentsFor(kDialPatience));
}

std::shared_ptr<grpc::Channel> Dial(const pb::Peer& peer, Role role, const Credentials& credentials) {
  return Dial(peer.address(), {role, peer.name()}, credentials);
}

std::unique_ptr<grpc::ClientContext> Within(Micros timeout) {
  auto context = std::make_unique<grpc::ClientContext>();
  context->set_deadline(After(timeout));
  return context;
}

void CheckRpc(const grpc::Status& status, std::string_view what) {
  if (!status.ok()) throw Error("{}: {}", what, status.error_message());
}

}  // namespace ripplemap
