#include "roles/collector/server/service.h"

#include <utility>

#include "clients/collector/site_client.h"
#include "plumbing/rpc/rpc.h"
#include "roles/collector/sums/sum_store.h"

namespace ripplemap {
namespace {

// A reply is read, checked, copied and encrypted in turn, so it should stay in the core's cache.
constexpr size_t kReplyBytes = 256 << 10;

using Roles = std::initializer_list<Role>;
constexpr Roles kRecordReaders = {Role::kCollector, Role::kDetector, Role::kOperator};
constexpr Roles kStateReaders = {Role::kCollector, Role::kDetector, Role::kController, Role::kOperator};

}  // namespace

grpc::Status CollectorService::Admit(const grpc::ServerContext& context, Roles roles) const {
  const grpc::Status status = Authorize(context, roles);
  return status.ok() ? badge_.Check(context) : status;
}

grpc::Status CollectorService::Serve(const grpc::ServerContext& context, Roles roles,
                                     const std::function<void()>& answer) const {
  grpc::Status status = Admit(context, roles);
  try {
    if (status.ok()) answer();
    return status;
  } catch (const Error& error) {
    return {grpc::FAILED_PRECONDITION, error.what()};
  }
}

CollectorService::CollectorService(BatchStore& store, const SpanLedger& ledger, PlanBoard& plans,
                                   AgentTable& agents, SiteBadge badge, Hooks hooks)
    : store_(store),
      ledger_(ledger),
      plans_(plans),
      agents_(agents),
      badge_(std::move(badge)),
      hooks_(std::move(hooks)) {}

grpc::Status CollectorService::GetState(grpc::ServerContext* context, const pb::StateRequest* request,
                                        pb::CollectorState* reply) {
  return Serve(*context, kStateReaders, [&] {
    if (request->has_caller() && Authorize(*context, {Role::kCollector}).ok())
      hooks_.on_caller(request->caller());
    *reply = hooks_.state(*request);
    reply->set_fence(plans_.fence());
    if (request->has_watermark() && Authorize(*context, {Role::kController}).ok())
      *reply->mutable_watermark() = hooks_.raise_watermark(request->watermark());
  });
}

grpc::Status CollectorService::List(grpc::ServerContext* context, const pb::ListRequest* request,
                                    pb::Inventory* reply) {
  return Serve(*context, kRecordReaders, [&] {
    if (request->first_span() < 0 || request->first_span() > kMaxSpan ||
        request->end_span() > request->first_span() + SiteClient::kMaxListedSpans) {
      throw Error("spans {} to {} can't be listed: at most {} at a time, from 0 on", request->first_span(),
                  request->end_span(), SiteClient::kMaxListedSpans);
    }
    const bool was_caught_up = hooks_.caught_up();
    *reply = store_.List(*request);
    ledger_.Describe(*request, *reply);
    *reply->mutable_written_off() = hooks_.sharers().written_off();
    reply->set_thinned_end_span(hooks_.thinned_end());
    reply->set_caught_up(was_caught_up && hooks_.caught_up());
  });
}

grpc::Status CollectorService::Read(grpc::ServerContext* context, const pb::ReadRequest* request,
                                    grpc::ServerWriter<pb::ReadReply>* writer) {
  return Serve(*context, kRecordReaders, [&] {
    std::set<std::pair<Address, uint16_t>> sockets;
    for (const pb::ReadRequest::Socket& socket : request->sockets()) {
      Address address;
      if (socket.address().size() != address.bytes.size()) throw Error("an address must have 16 bytes");
      std::ranges::copy(socket.address(), address.bytes.begin());
      sockets.emplace(address, socket.port());
    }
    pb::ReadReply reply;
    size_t size = 0;
    for (const pb::Piece& piece : request->pieces()) {
      const PieceId id = {piece.span(), piece.host(), piece.boot()};
      for (const uint32_t index : piece.batches()) {
        std::optional<std::string> bytes = store_.Read(id, index);
        if (!bytes) continue;
        if (!sockets.empty()) bytes = SiftBatch(*bytes, sockets);
        size += bytes->size();
        reply.add_batches(*std::move(bytes));
        if (size < kReplyBytes) continue;
        if (!writer->Write(reply)) return;
        reply.Clear();
        size = 0;
      }
    }
    writer->WriteLast(reply, {});
  });
}

grpc::Status CollectorService::ReadReplyTrials(grpc::ServerContext* context,
                                               const pb::ReplyTrialsRequest* request,
                                               pb::ReplyTrials* reply) {
  return Serve(*context, kRecordReaders, [&] { *reply = replies_.Find(*request); });
}

grpc::Status CollectorService::GetAgents(grpc::ServerContext* context, const pb::AgentsRequest*,
                                         pb::AgentsReply* reply) {
  return Serve(*context, kStateReaders, [&] { *reply = agents_.List(); });
}

grpc::Status CollectorService::PushPlans(grpc::ServerContext* context, const pb::PlanPush* push,
                                         pb::PlanPushReply* reply) {
  return Serve(*context, {Role::kController}, [&] {
    *reply = plans_.Push(*push);
    if (reply->accepted()) hooks_.on_plans();
  });
}

grpc::Status CollectorService::RenewPlans(grpc::ServerContext* context, const pb::PlanRenewal* renewal,
                                          pb::PlanPushReply* reply) {
  return Serve(*context, {Role::kController}, [&] {
    *reply = plans_.Renew(*renewal);
    if (reply->accepted() && !renewal->changed().empty()) hooks_.on_plans();
  });
}

}  // namespace ripplemap
