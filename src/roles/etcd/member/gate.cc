#include "roles/etcd/member/gate.h"

#include <fcntl.h>
#include <poll.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "plumbing/base/acceptor.h"
#include "plumbing/base/descriptor.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/pki/openssl.h"
#include "plumbing/rpc/tls.h"

namespace ripplemap {
namespace {

namespace asio = boost::asio;
namespace ssl = asio::ssl;
using asio::ip::tcp;
using Local = asio::local::stream_protocol;
using ErrorCode = boost::system::error_code;

constexpr std::chrono::seconds kHandshakeTime(10);

// gRPC hangs up unless the server names HTTP/2. etcd tells the protocols apart by their first bytes.
int ChooseHttp2(SSL* /*connection*/, const unsigned char** chosen, unsigned char* length,
                const unsigned char* offered, unsigned offered_length, void* /*argument*/) {
  static constexpr unsigned char kOurs[] = {2, 'h', '2'};
  const int result = SSL_select_next_proto(const_cast<unsigned char**>(chosen), length, kOurs, sizeof kOurs,
                                           offered, offered_length);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

ssl::context NewContext(Gate::For callers, const Credentials& credentials) {
  ssl::context context(ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_session_cache_mode(context.native_handle(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  context.set_options(SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  context.add_certificate_authority(asio::buffer(credentials.authority));
  context.use_certificate_chain(asio::buffer(credentials.certificate));
  context.use_private_key(asio::buffer(credentials.key), ssl::context::pem);
  context.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  if (callers == Gate::For::kClients)
    SSL_CTX_set_alpn_select_cb(context.native_handle(), ChooseHttp2, nullptr);
  return context;
}

// One caller's connection, and the one to etcd. It lives for as long as one of its operations is pending.
class Passage : public std::enable_shared_from_this<Passage> {
 public:
  Passage(tcp::socket caller, Local::socket etcd, ssl::context& context, const Revocations& revoked)
      : revoked_(revoked), caller_(std::move(caller), context), etcd_(std::move(etcd)) {}

  void Start(Gate::For callers) {
    deadline_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
      if (!cancelled) self->Close();
    });
    caller_.async_handshake(ssl::stream_base::server, [self = shared_from_this(), callers](ErrorCode error) {
      self->deadline_.cancel();
      if (!error) self->Admit(callers);
    });
  }

 private:
  using Buffer = std::array<char, 16 << 10>;  // as much as one record of TLS holds

  void Admit(Gate::For callers) {
    const X509* certificate = SSL_get0_peer_certificate(caller_.native_handle());
    const std::optional<Holder> holder =
        CachedHolderOf(openssl::ToPem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); }));
    if (!holder || revoked_.Covers(*holder)) return;
    if (callers == Gate::For::kMembers && holder->identity.role != Role::kEtcd) return;
    holder_ = *holder;
    Pass(caller_, etcd_, inward_);
    Pass(etcd_, caller_, outward_);
  }

  template <typename From, typename To>
  void Pass(From& from, To& to, Buffer& buffer) {
    from.async_read_some(asio::buffer(buffer), [&, self = shared_from_this()](ErrorCode ended, size_t bytes) {
      if (ended || revoked_.Covers(holder_)) return Close();
      asio::async_write(to, asio::buffer(buffer, bytes), [&, self](ErrorCode failed, size_t /*bytes*/) {
        if (failed) return Close();
        Pass(from, to, buffer);
      });
    });
  }

  void Close() {
    ErrorCode ignored;
    caller_.lowest_layer().close(ignored);
    etcd_.close(ignored);
  }

  const Revocations& revoked_;
  ssl::stream<tcp::socket> caller_;
  Local::socket etcd_;
  asio::steady_timer deadline_{etcd_.get_executor(), kHandshakeTime};
  Holder holder_;
  Buffer inward_{};
  Buffer outward_{};
};

// A connection whose step fails closes for want of a next one.
void Contain(const std::function<void()>& step) try { step(); } catch (const std::exception& error) {
  LogDebug("can't pass a connection to etcd", {{"cause", error.what()}});  // as while etcd ends
}

}  // namespace

class Gate::Impl {
 public:
  Impl(For callers, const Endpoint& listen, Credentials credentials, const Revocations& revoked)
      : callers_(callers),
        credentials_(std::move(credentials)),
        revoked_(revoked),
        acceptor_(InBothFamilies(listen)) {}
  ~Impl() { io_.stop(); }

  void TryToOpen(const std::filesystem::path& socket) {
    if (etcd_ || !exists(socket)) return;
    etcd_ = OpenFile(socket, O_PATH);
    thread_ = std::jthread([this] {
      const auto busy = asio::make_work_guard(io_);
      while (!io_.stopped()) Contain([&] { io_.run(); });
    });
    acceptor_.Start([this](int caller) { Contain([&] { Take(caller); }); });
    remove(socket);
  }

 private:
  void Take(int descriptor) {
    WatchClient(descriptor);
    // The family is only a hint for calls that we don't make.
    asio::post(
        io_, [this, caller = tcp::socket(io_, tcp::v6(), descriptor)]() mutable { Lead(std::move(caller)); });
  }

  // Open connections keep the context that they began with.
  void FollowRenewal() {
    if (!credentials_.followed) return;
    Credentials now = credentials_;
    now.authority = ReadFile(credentials_.followed->authority);
    now.certificate = ReadFile(credentials_.followed->certificate);
    if (now.authority == credentials_.authority && now.certificate == credentials_.certificate) return;
    context_ = NewContext(callers_, now);
    credentials_ = std::move(now);
  }

  void Lead(tcp::socket caller) {
    // On a starved machine, handshakes with callers that have given up would make the next ones late too.
    if (pollfd gone = {.fd = caller.native_handle(), .events = POLLRDHUP}; poll(&gone, 1, 0) > 0) return;
    FollowRenewal();
    Local::socket etcd(io_, Local(),
                       CheckSystem(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
    const Local::endpoint address(fmt::format("/proc/self/fd/{}", etcd_.get()));
    // asio's own connect would wait for a frozen etcd.
    CheckSystem(connect(etcd.native_handle(), address.data(), address.size()), "connect");
    std::make_shared<Passage>(std::move(caller), std::move(etcd), context_, revoked_)->Start(callers_);
  }

  const For callers_;
  Credentials credentials_;
  ssl::context context_ = NewContext(callers_, credentials_);
  const Revocations& revoked_;
  Descriptor etcd_;
  asio::io_context io_;
  Acceptor acceptor_;
  std::jthread thread_;
};

Gate::Gate(For callers, const Endpoint& listen, const Credentials& credentials, const Revocations& revoked)
    : impl_(std::make_unique<Impl>(callers, listen, credentials, revoked)) {}
Gate::~Gate() = default;
void Gate::TryToOpen(const std::filesystem::path& socket) { impl_->TryToOpen(socket); }

}  // namespace ripplemap
