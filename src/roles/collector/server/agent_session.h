#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "clients/collector/event_loop.h"
#include "clients/collector/site_badge.h"
#include "plumbing/pki/identity.h"
#include "proto/collector.grpc.pb.h"
#include "roles/collector/server/agent_table.h"
#include "roles/collector/server/ingest.h"
#include "roles/collector/server/ledger.h"
#include "roles/collector/server/plan_board.h"

namespace ripplemap {

// The collector's end of one Report call. Its operations in flight keep it alive. Use it only on the loop's
// thread.
class AgentSession : public std::enable_shared_from_this<AgentSession> {
 public:
  // The sessions that owe their agents an answer.
  using Owing = absl::flat_hash_set<AgentSession*>;

  AgentSession(EventLoop& loop, Ingest& ingest, const PlanBoard& plans, AgentTable& agents,
               SpanLedger& ledger, Owing& owing);
  ~AgentSession() { owing_.erase(this); }

  // For accepting the call, before Start.
  grpc::ServerContext* context() { return &context_; }
  grpc::ServerAsyncReaderWriter<pb::CollectorMessage, pb::AgentMessage>* stream() { return &stream_; }

  void Start(const SiteBadge& badge);
  // Tells the agent what is new, if anything is: an acknowledgement, or a changed or withdrawn plan.
  void Update();
  // Call it often while the session is owing. This lets the agent tell a slow disk from a dead machine.
  void ShowLife(Micros now);

 private:
  struct Pending {
    uint64_t serial = 0;
    Micros received_at = 0;
    bool agent_hears = false;
    bool durable = false;
    std::string error;
  };

  void Read();
  void ReadIfRoom();
  grpc::Status OnMessage();
  void OnWritten(uint64_t serial, const std::string& error);
  void Tell(const PlanBoard::Posting& posting);
  void End(grpc::Status status);

  EventLoop& loop_;
  Ingest& ingest_;
  const PlanBoard& plans_;
  AgentTable& agents_;
  SpanLedger& ledger_;
  Owing& owing_;
  grpc::ServerContext context_;
  grpc::ServerAsyncReaderWriter<pb::CollectorMessage, pb::AgentMessage> stream_{&context_};
  pb::AgentMessage incoming_;
  Holder holder_;
  const std::string& host_ = holder_.identity.name;
  std::deque<Pending> pending_;
  uint64_t received_ = 0;
  uint64_t acknowledged_ = 0;
  uint64_t told_acknowledged_ = 0;
  std::shared_ptr<const pb::HostPlan> told_plan_;
  Micros told_at_ = 0;
  std::shared_ptr<AgentSession> paused_;  // itself, while no read keeps it alive
  bool writing_ = false;                  // stays true once the call is being finished
  std::optional<grpc::Status> ending_;
};

}  // namespace ripplemap
