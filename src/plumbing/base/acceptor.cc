#include "plumbing/base/acceptor.h"

#include <fcntl.h>
#include <sys/resource.h>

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

// A new descriptor is the lowest that is free, so this keeps a quarter of them for other uses.
bool LeavesRoom(int socket) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return static_cast<rlim_t>(socket) < files.rlim_cur - files.rlim_cur / 4;
}

}  // namespace

class Acceptor::Impl {
 public:
  explicit Impl(const Endpoint& listen) {
    try {
      const tcp::endpoint at =
          tcp::resolver(io_).resolve(listen.host, std::to_string(listen.port))->endpoint();
      acceptor_.open(at.protocol());
      fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
      acceptor_.set_option(tcp::acceptor::reuse_address(true));
      if (at.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));
      acceptor_.bind(at);
      acceptor_.listen(std::numeric_limits<int>::max());  // the kernel lowers it to its own limit
      acceptor_.non_blocking(true);
      port_ = acceptor_.local_endpoint().port();
    } catch (const boost::system::system_error& error) {
      throw Error("can't listen on {}: {}", listen.ToString(), error.code().message());
    }
  }
  ~Impl() { io_.stop(); }

  void Start(Take take) {
    take_ = std::move(take);
    Accept();
    thread_ = std::jthread([this] { io_.run(); });
  }

  uint16_t port() const { return port_; }

 private:
  // asio's own accept would leave the socket open in the programs that this one starts.
  void Accept() {
    acceptor_.async_wait(tcp::acceptor::wait_read, [this](ErrorCode) {
      const int socket = accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (socket < 0 && errno != EAGAIN) {  // such as a want of descriptors
        pause_.expires_after(kPauseAfterFailure);
        pause_.async_wait([this](ErrorCode) { Accept(); });
        return;
      }
      if (socket >= 0) Admit(socket);
      Accept();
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
  tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
  uint16_t port_ = 0;
  Take take_;
  std::jthread thread_;
};

Acceptor::Acceptor(const Endpoint& listen) : impl_(std::make_unique<Impl>(listen)) {}
Acceptor::~Acceptor() = default;
void Acceptor::Start(Take take) { impl_->Start(std::move(take)); }
uint16_t Acceptor::port() const { return impl_->port(); }

}  // namespace ripplemap
