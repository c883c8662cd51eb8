#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "roles/collector/server/agent_session.h"
#include "roles/collector/server/committer.h"
#include "roles/collector/server/forwarder.h"
#include "roles/collector/server/ingest.h"
#include "roles/collector/server/service.h"

namespace ripplemap {

// The path of a record through a collector. One event loop serves all agents' Report calls and all peers'
// Store calls, and never waits for a disk. Thread-safe. Destroy it after shutting the server
// down, and before destroying the server.
class WriteService {
 public:
  // All must outlive the service.
  struct Parts {
    CollectorService& service;
    const Clock& clock;
    BatchStore& store;
    const PlanBoard& plans;
    AgentTable& agents;
    SpanLedger& ledger;
    const PeerView& view;
    Metrics& metrics;
    size_t backlog_limit;
    Committer::Reprieve reprieve;
  };

  WriteService(grpc::ServerBuilder& builder, const Parts& parts, CollectorSet peers);
  ~WriteService();

  // Call once the server has started.
  void Start();
  // Call before the server is shut down.
  void StopAccepting();

  void Write(const Batches& batches, const Done& done, const std::function<void()>& on_own_disk);
  void RelayPlans();
  // Why this collector's disk takes no batches; empty if it does.
  std::string DiskRefusal() const { return committer_->Refusal(); }

 private:
  struct StoreCall;

  void ShowCrowding(Micros now);
  void AcceptReport();
  void AcceptStore();
  void Serve(const std::shared_ptr<StoreCall>& call);

  const Parts parts_;
  AgentSession::Owing owing_;  // it outlives the sessions, which the loop's handlers hold
  grpc::ServerCompletionQueue* queue_ = nullptr;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Committer> committer_;
  Forwarder forwarder_;
  Ingest ingest_;
  std::vector<std::weak_ptr<AgentSession>> sessions_;
  size_t sweep_at_ = 0;
  std::optional<Micros> crowded_at_;
  bool accepting_ = true;
};

}  // namespace ripplemap
