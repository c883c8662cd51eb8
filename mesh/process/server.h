#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "mesh/process/loop.h"
#include "mesh/process/script.h"
#include "mesh/process/step_runner.h"
#include "mesh/process/wire.h"

namespace ripplemesh {

// An instance's workers, handed out in order of arrival. All of its threads share one.
class WorkerPool {
 public:
  explicit WorkerPool(std::optional<uint32_t> workers) : idle_(workers) {}

  Task<> Acquire(Loop& loop);
  void Release();

 private:
  // Returns false if it took a worker instead.
  bool Enqueue(std::function<void()> wake);

  std::mutex mutex_;
  std::optional<uint32_t> idle_;  // none means no limit
  std::deque<std::function<void()>> waiting_;
};

// Answers an instance's requests on one loop. Several may share the port.
class Server {
 public:
  // Listens at once. Throws if the port is taken.
  Server(Loop& loop, StepRunner& runner, const ScriptInstance& instance, WorkerPool& workers);

  // So far, without the turns of handshakes.
  uint64_t requests() const { return requests_; }

 private:
  Task<> Accept();
  Task<> Read(std::shared_ptr<Socket> socket);
  Task<> Receive();
  void Begin(Request request, uint16_t client_port, std::function<void()> answer);
  Task<> Handle(Request request, uint16_t client_port, std::function<void()> answer);

  Loop& loop_;
  StepRunner& runner_;
  const ScriptInstance& instance_;
  WorkerPool& workers_;
  asio::basic_socket_acceptor<asio::ip::tcp, Executor> acceptor_;
  UdpSocket datagrams_;
  uint64_t requests_ = 0;
};

}  // namespace ripplemesh
