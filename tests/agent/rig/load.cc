#include "tests/agent/rig/load.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>

#include <array>
#include <chrono>
#include <random>

#include "tests/agent/rig/sockets.h"

namespace ripplemap {
namespace {

using Request = std::array<Answer, kLoadRequestBytes>;

constexpr int kClientThreads = 24;
constexpr int kServerThreads = 2 * kClientThreads;

// Above the stand-in services of other tests. A server's wait for their turn to end would count as held.
void RunPromptly() {
  const sched_param prompt{.sched_priority = kLoadPriority};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &prompt);
}

std::vector<std::string> PiecesOf(Answer answer) {
  switch (answer) {
    case Answer::kPieces:
    case Answer::kPiecesAndClose:
      return {std::string(200, 'a'), std::string(3000, 'b'), std::string(6, 'c')};
    case Answer::kLong:
    case Answer::kLongAndClose:
      return {std::string(60000, 'd')};
    case Answer::kHeadersThenLong:
      return {std::string(400, 'e'), std::string(60000, 'f')};
    case Answer::kOnlyClose:
      return {};
    default:
      return {"ok"};
  }
}

bool KeepsAlive(Answer answer) { return answer >= Answer::kShort; }

void Serve(const Descriptor& connection) {
  Request request{};
  while (recv(connection.get(), request.data(), sizeof request, MSG_WAITALL) == sizeof request) {
    for (const std::string& piece : PiecesOf(request[0])) {
      send(connection.get(), piece.data(), piece.size(), MSG_NOSIGNAL);
    }
    if (!KeepsAlive(request[0]) && request[0] != Answer::kShortAndWait) return;
  }
}

void Ask(const Descriptor& connection, Answer answer) {
  const Request request{answer};
  CheckSystem(send(connection.get(), request.data(), sizeof request, MSG_NOSIGNAL), "send");
  for (const std::string& piece : PiecesOf(answer)) {
    std::string received(piece.size(), '\0');
    recv(connection.get(), received.data(), received.size(), MSG_WAITALL);
    if (received != piece) throw Error("wrong answer");
  }
  if (answer == Answer::kShortAndWait) {
    const linger reset{.l_onoff = 1};
    setsockopt(connection.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  } else if (!KeepsAlive(answer) && recv(connection.get(), &answer, 1, 0) != 0) {
    throw Error("no end to the answer");
  }
}

}  // namespace

LoadServer::LoadServer(uint16_t port) : listener_(Listen(port)) {
  const int on = 1;
  setsockopt(listener_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  for (int i = 0; i < kServerThreads; ++i) {
    threads_.emplace_back([this] {
      RunPromptly();
      while (const Descriptor connection{accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
        Serve(connection);
      }
    });
  }
}

LoadServer::~LoadServer() { shutdown(listener_.get(), SHUT_RDWR); }

LoadClient::LoadClient(Options options) : options_(std::move(options)) {
  for (int i = 0; i < kClientThreads; ++i) {
    threads_.emplace_back([this](const std::stop_token& stop) { Run(stop); });
  }
}

void LoadClient::Run(const std::stop_token& stop) {
  if (options_.prompt) RunPromptly();
  using Clock = std::chrono::steady_clock;
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution<double> gap(options_.rate / kClientThreads);
  Descriptor connection;
  for (Clock::time_point due = Clock::now(); !stop.stop_requested();) {
    due += std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(gap(random)));
    std::this_thread::sleep_until(due);
    try {
      const Answer answer = options_.answers[random() % options_.answers.size()];
      if (!connection) connection = Connect(options_.address, options_.port);
      Ask(connection, answer);
      if (!KeepsAlive(answer)) connection = {};
      ++answered_;
    } catch (const Error&) {
      connection = {};
      ++failed_;
    }
  }
}

LoadClient::Totals LoadClient::Finish() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  return {answered_, failed_};
}

}  // namespace ripplemap
