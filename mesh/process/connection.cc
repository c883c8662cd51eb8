#include "mesh/process/connection.h"

#include <netinet/tcp.h>

namespace ripplemesh {
namespace {

// Keeps calls to a host that is cut off from piling up.
constexpr unsigned kUnacknowledgedLimitMs = 3000;

void SetOptions(Socket& socket) {
  // Closing with a reset leaves neither end in TIME_WAIT, so ports can be used again at once.
  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof reset_on_close);
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedLimitMs,
             sizeof kUnacknowledgedLimitMs);
}

Task<bool> ExchangeMessage(Socket& socket, asio::const_buffer message) {
  Reply reply = 0;
  asio::error_code error;
  socket.send(message, 0, error);
  if (!error) co_await asio::async_read(socket, asio::buffer(&reply, sizeof reply), AwaitInto(error));
  co_return !error;
}

// A real handshake's steps differ in length, which is how agents tell them from requests.
asio::const_buffer HandshakeTurn(uint32_t turn) {
  static constexpr Request kLongest[] = {{Request::kPadding}, {Request::kPadding}, {Request::kHandshake}};
  return asio::buffer(kLongest) + turn % 2 * sizeof(Request);
}

}  // namespace

CallCounts& CallCounts::operator+=(const CallCounts& other) {
  connections += other.connections;
  answered += other.answered;
  failed += other.failed;
  waited_s += other.waited_s;
  return *this;
}

Task<bool> Connect(Socket& socket, const Peer& peer, CallCounts& counts) {
  asio::error_code error;
  if (socket.open(peer.address.protocol(), error)) co_return false;
  SetOptions(socket);
  ++counts.connections;
  co_await socket.async_connect(peer.address, AwaitInto(error));
  // Without a port, nothing was sent.
  if (error.value() == EADDRNOTAVAIL) --counts.connections;
  bool well = !error;
  for (uint32_t turn = 0; well && turn < peer.handshake_turns; ++turn) {
    well = co_await ExchangeMessage(socket, HandshakeTurn(turn));
  }
  co_return well;
}

Task<bool> Exchange(Socket& socket, Request request) {
  co_return co_await ExchangeMessage(socket, asio::buffer(&request, sizeof request));
}

Task<bool> Connect(UdpSocket& socket, const Peer& peer, CallCounts& /*counts*/) {
  asio::error_code error;
  socket.connect({peer.address.address(), peer.address.port()}, error);
  co_return !error;
}

Task<bool> Exchange(UdpSocket& socket, Request request) {
  Datagram datagram{.id = request.id, .endpoint = request.endpoint};
  asio::error_code error;
  socket.send(asio::buffer(&datagram, sizeof datagram), 0, error);
  // The timer may have fired just before the reply came, and its handler then runs after this has returned.
  const auto waiting = std::make_shared<UdpSocket*>(&socket);
  Timer patience(socket.get_executor(), std::chrono::milliseconds(kUnacknowledgedLimitMs));
  patience.async_wait([still_waiting = std::weak_ptr(waiting)](const asio::error_code& cancelled) {
    if (!cancelled && !still_waiting.expired()) (*still_waiting.lock())->cancel();
  });
  if (!error) co_await socket.async_receive(asio::buffer(&datagram, sizeof datagram), AwaitInto(error));
  co_return !error && datagram.id == request.id;
}

Task<bool> MultiplexedConnection::Exchange(Request request) {
  Pending pending{.request = request, .end = WaitGroup(loop_)};
  pending.end.Add();
  pending_.emplace(pending.request.id, &pending);
  if (state_ == State::kOpen) {
    Send(pending.request);
  } else if (std::exchange(state_, State::kOpening) == State::kClosed) {
    loop_.Spawn(Carry());
  }
  co_await pending.end.Wait();
  co_return pending.answered;
}

Task<> MultiplexedConnection::Carry() {
  asio::error_code error;
  const bool connected = co_await Connect(socket_, peer_, counts_);
  if (connected) {
    socket_.set_option(asio::ip::tcp::no_delay(true), error);
    state_ = State::kOpen;
    for (const auto& [id, pending] : pending_) Send(pending->request);
  }
  while (connected) {
    Reply reply = 0;
    co_await asio::async_read(socket_, asio::buffer(&reply, sizeof reply), AwaitInto(error));
    if (error || !pending_.contains(reply)) break;
    Pending& pending = *pending_.extract(reply).mapped();
    pending.answered = true;
    pending.end.Done();
  }
  socket_.close(error);
  state_ = State::kClosed;
  for (const auto& [id, pending] : std::exchange(pending_, {})) pending->end.Done();
}

void MultiplexedConnection::Send(const Request& request) {
  asio::error_code seen_by_the_reader;
  asio::write(socket_, asio::buffer(&request, sizeof request), seen_by_the_reader);
}

}  // namespace ripplemesh
