#include "plumbing/base/acceptor.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr std::chrono::milliseconds kPauseAfterFailure(100);
constexpr int kClientSilenceSeconds = 20;
constexpr int kKeepaliveSeconds = 5;

// A new descriptor is the lowest that is free, so this keeps a quarter of them for other uses.
bool LeavesRoom(int socket) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return static_cast<rlim_t>(socket) < files.rlim_cur - files.rlim_cur / 4;
}

}  // namespace

class Acceptor::Impl {
 public:
  explicit Impl(const Endpoint& listen) : port_(listen.port) {
    ErrorCode error;
    for (const auto& found : tcp::resolver(io_).resolve(listen.host, "0", error)) {
      try {
        Listen({found.endpoint().address(), port_});
      } catch (const boost::system::system_error& failure) {
        error = failure.code();
      }
    }
    // A name may also stand for addresses that aren't this machine's.
    if (listeners_.empty() || error == asio::error::address_in_use)
      throw Error("can't listen on {}: {}", listen.ToString(), error.message());
  }
  ~Impl() { io_.stop(); }

  void Start(Take take) {
    take_ = std::move(take);
    for (Listener& listener : listeners_) Accept(listener);
    thread_ = std::jthread([this] { io_.run(); });
  }

  uint16_t port() const { return port_; }

 private:
  struct Listener {
    tcp::acceptor socket;
    asio::steady_timer pause;
  };

  void Listen(const tcp::endpoint& at) {
    const auto is_at = [&](const Listener& listener) { return listener.socket.local_endpoint() == at; };
    if (std::ranges::any_of(listeners_, is_at)) return;
    tcp::acceptor socket(io_, at.protocol());
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    socket.set_option(tcp::acceptor::reuse_address(true));
    if (at.address().is_v6()) socket.set_option(asio::ip::v6_only(false));
    socket.bind(at);
    socket.listen(std::numeric_limits<int>::max());  // the kernel lowers it to its own limit
    socket.non_blocking(true);
    port_ = socket.local_endpoint().port();
    listeners_.push_back({.socket = std::move(socket), .pause = asio::steady_timer(io_)});
  }

  // asio's own accept would leave the socket open in the programs that this one starts.
  void Accept(Listener& listener) {
    listener.socket.async_wait(tcp::acceptor::wait_read, [this, &listener](ErrorCode) {
      const int socket =
          accept4(listener.socket.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (socket < 0 && errno != EAGAIN) {  // such as a want of descriptors
        listener.pause.expires_after(kPauseAfterFailure);
        listener.pause.async_wait([this, &listener](ErrorCode) { Accept(listener); });
        return;
      }
      if (socket >= 0) Admit(socket);
      Accept(listener);
    });
  }

  void Admit(int socket) {
    if (!LeavesRoom(socket)) {
      close(socket);
      return;
    }
    const int on = 1;
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    take_(socket);
  }

  asio::io_context io_;
  std::vector<Listener> listeners_;
  uint16_t port_;
  Take take_;
  std::jthread thread_;
};

Endpoint InBothFamilies(Endpoint listen) {
  asio::io_context io;
  ErrorCode no_ipv6;
  tcp::socket(io).open(tcp::v6(), no_ipv6);
  if (listen.host == "0.0.0.0" && !no_ipv6) listen.host = "::";
  return listen;
}

void WatchClient(int socket) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket, level, option, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveSeconds);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kClientSilenceSeconds * 1000);
}

Acceptor::Acceptor(const Endpoint& listen) : impl_(std::make_unique<Impl>(listen)) {}
Acceptor::~Acceptor() = default;
void Acceptor::Start(Take take) { impl_->Start(std::move(take)); }
uint16_t Acceptor::port() const { return impl_->port(); }

}  // namespace ripplemap
