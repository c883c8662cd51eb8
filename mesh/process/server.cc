#include "mesh/process/server.h"

#include <netinet/tcp.h>

namespace ripplemesh {
namespace {

// Accepting fails when the process is out of sockets, and some may be free a little later.
constexpr double kPauseAfterFailedAcceptS = 0.01;

void Answer(Socket& socket, const Request& request) {
  const Reply reply = request.id;
  asio::error_code caller_has_gone;
  asio::write(socket, asio::buffer(&reply, sizeof reply), caller_has_gone);
}

}  // namespace

Task<> WorkerPool::Acquire(Loop& loop) {
  if (!idle_.has_value()) co_return;
  WaitGroup turn(loop);
  turn.Add();
  const bool queued = Enqueue([&] { asio::post(loop.executor(), [&turn] { turn.Done(); }); });
  if (queued) co_await turn.Wait();
}

bool WorkerPool::Enqueue(std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  if (*idle_ > 0) {
    --*idle_;
    return false;
  }
  waiting_.push_back(std::move(wake));
  return true;
}

void WorkerPool::Release() {
  if (!idle_.has_value()) return;
  const std::lock_guard lock(mutex_);
  if (waiting_.empty()) {
    ++*idle_;
    return;
  }
  waiting_.front()();
  waiting_.pop_front();
}

Server::Server(Loop& loop, StepRunner& runner, const ScriptInstance& instance, WorkerPool& workers)
    : loop_(loop),
      runner_(runner),
      instance_(instance),
      workers_(workers),
      acceptor_(loop.executor()),
      datagrams_(loop.executor()) {
  const int on = 1;
  if (instance.udp) {
    datagrams_.open(asio::ip::udp::v4());
    setsockopt(datagrams_.native_handle(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
    datagrams_.bind({asio::ip::udp::v4(), instance.port});
    loop_.Spawn(Receive());
    return;
  }
  acceptor_.open(asio::ip::tcp::v4());
  setsockopt(acceptor_.native_handle(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
  setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  // The process is woken once, by the request, and not by the caller's connect as well.
  const int patience_s = 1;
  setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &patience_s, sizeof patience_s);
  acceptor_.bind({asio::ip::tcp::v4(), instance.port});
  acceptor_.listen();
  loop_.Spawn(Accept());
}

Task<> Server::Accept() {
  while (true) {
    auto socket = std::make_shared<Socket>(loop_.executor());
    asio::error_code error;
    co_await acceptor_.async_accept(*socket, AwaitInto(error));
    if (error) {
      co_await loop_.SleepUntil(loop_.Now() + kPauseAfterFailedAcceptS);
    } else {
      loop_.Spawn(Read(std::move(socket)));
    }
  }
}

Task<> Server::Read(std::shared_ptr<Socket> socket) {
  while (true) {
    Request request;
    asio::error_code error;
    co_await asio::async_read(*socket, asio::buffer(&request, sizeof request), AwaitInto(error));
    if (error) co_return;
    if (request.endpoint == Request::kHandshake) {
      Answer(*socket, request);
    } else {
      const uint16_t client_port = loop_.logs() ? socket->remote_endpoint(error).port() : 0;
      Begin(request, client_port, [socket, request] { Answer(*socket, request); });
    }
  }
}

Task<> Server::Receive() {
  while (true) {
    Datagram datagram;
    asio::ip::udp::endpoint client;
    co_await datagrams_.async_receive_from(asio::buffer(&datagram, sizeof datagram), client, kAwait);
    Begin({.endpoint = datagram.endpoint, .id = datagram.id}, client.port(), [this, datagram, client] {
      asio::error_code lost;
      datagrams_.send_to(asio::buffer(&datagram, sizeof datagram), client, 0, lost);
    });
  }
}

void Server::Begin(Request request, uint16_t client_port, std::function<void()> answer) {
  if (request.endpoint >= instance_.endpoints.size()) return;
  ++requests_;
  loop_.Spawn(Handle(request, client_port, std::move(answer)));
}

Task<> Server::Handle(Request request, uint16_t client_port, std::function<void()> answer) {
  const RequestName name{request.id, instance_.port};
  LogEntry* entry = loop_.BeginEntry({.request = name, .served = true, .client_port = client_port});
  const auto send_reply = [&] {
    loop_.EndEntry(entry);
    std::exchange(answer, nullptr)();
  };
  co_await workers_.Acquire(loop_);
  co_await runner_.Run(instance_.endpoints[request.endpoint].steps, send_reply, name);
  workers_.Release();
}

}  // namespace ripplemesh
