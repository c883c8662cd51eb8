#pragma once

#include <functional>
#include <initializer_list>

#include "clients/collector/site_badge.h"
#include "plumbing/pki/identity.h"
#include "proto/collector.grpc.pb.h"
#include "roles/collector/server/agent_table.h"
#include "roles/collector/server/ledger.h"
#include "roles/collector/server/plan_board.h"
#include "roles/collector/server/reply_index.h"
#include "roles/collector/store/batch_store.h"

namespace ripplemap {

// The calls that may block on the disk, each on a thread of gRPC's. Report and Store are left to
// WriteService.
class CollectorService final : public pb::Collector::WithAsyncMethod_Report<
                                   pb::Collector::WithAsyncMethod_Store<pb::Collector::Service>> {
 public:
  struct Hooks {
    std::function<pb::CollectorState(const pb::StateRequest&)> state;
    std::function<bool()> caught_up;
    std::function<pb::Sharers()> sharers;
    std::function<SpanId()> thinned_end;
    std::function<void()> on_plans;
    std::function<pb::Watermark(const pb::Watermark&)> raise_watermark;
    std::function<void(const pb::StateRequest::Caller&)> on_caller;
  };

  CollectorService(BatchStore& store, const SpanLedger& ledger, PlanBoard& plans, AgentTable& agents,
                   SiteBadge badge, Hooks hooks);

  // As Authorize, and the caller must mean this collector's site.
  grpc::Status Admit(const grpc::ServerContext& context, std::initializer_list<Role> roles) const;
  const SiteBadge& badge() const { return badge_; }
  ReplyIndex& replies() { return replies_; }

  grpc::Status GetState(grpc::ServerContext* context, const pb::StateRequest* request,
                        pb::CollectorState* reply) override;
  grpc::Status List(grpc::ServerContext* context, const pb::ListRequest* request,
                    pb::Inventory* reply) override;
  grpc::Status Read(grpc::ServerContext* context, const pb::ReadRequest* request,
                    grpc::ServerWriter<pb::ReadReply>* writer) override;
  grpc::Status ReadReplyTrials(grpc::ServerContext* context, const pb::ReplyTrialsRequest* request,
                               pb::ReplyTrials* reply) override;
  grpc::Status GetAgents(grpc::ServerContext* context, const pb::AgentsRequest*,
                         pb::AgentsReply* reply) override;
  grpc::Status PushPlans(grpc::ServerContext* context, const pb::PlanPush* push,
                         pb::PlanPushReply* reply) override;
  grpc::Status RenewPlans(grpc::ServerContext* context, const pb::PlanRenewal* renewal,
                          pb::PlanPushReply* reply) override;

 private:
  grpc::Status Serve(const grpc::ServerContext& context, std::initializer_list<Role> roles,
                     const std::function<void()>& answer) const;

  BatchStore& store_;
  const SpanLedger& ledger_;
  ReplyIndex replies_{store_};
  PlanBoard& plans_;
  AgentTable& agents_;
  const SiteBadge badge_;
  const Hooks hooks_;
};

}  // namespace ripplemap
