#include "roles/collector/server/sum_service.h"

#include "clients/collector/sum_plan.h"
#include "plumbing/base/log.h"
#include "plumbing/rpc/rpc.h"
#include "plumbing/tasks/repeater.h"
#include "proto/sums.grpc.pb.h"
#include "roles/collector/sums/sum_store.h"

namespace ripplemap {
namespace {

constexpr Micros kSumPeriod = 6 * kSecond;  // over a span, so that no minute looks finished before it is

class SumService final : public pb::Sums::Service {
 public:
  SumService(Disk& disk, BatchStore& store, const SpanLedger& ledger, const SiteBadge& badge,
             std::function<bool()> caught_up)
      : sums_(disk, store, {}),
        store_(store),
        ledger_(ledger),
        badge_(badge),
        caught_up_(std::move(caught_up)),
        summing_(kSumPeriod, [this](const std::stop_token& stop) { Maintain(stop); }) {}

  grpc::Status Survey(grpc::ServerContext* context, const pb::ListRequest* request,
                      pb::Holdings* reply) override {
    return Serve(*context, [&] {
      if (request->first_span() < 0 || request->first_span() > kMaxSpan ||
          request->end_span() > request->first_span() + kMaxSurveyedSpans)
        throw Error("at most a week can be surveyed at a time, from span 0 on");
      const bool was_caught_up = caught_up_();
      pb::Inventory counted;  // first, so that the survey finds every batch that the ledger has
      ledger_.Describe(*request, counted);
      *reply = sums_.Survey({request->first_span(), request->end_span()});
      reply->mutable_loose()->MergeFrom(counted);
      ledger_.Describe(pb::ListRequest(), *reply->mutable_loose());
      reply->mutable_loose()->set_caught_up(was_caught_up && caught_up_());
    });
  }

  grpc::Status Sum(grpc::ServerContext* context, const pb::SumRequest* request,
                   grpc::ServerWriter<pb::SumReply>* writer) override {
    return Serve(*context, [&] {
      sums_.Sum(*request, [&](const pb::SumReply& reply) {
        if (!writer->Write(reply)) throw Error("the client has left");
      });
    });
  }

 private:
  grpc::Status Serve(const grpc::ServerContext& context, const std::function<void()>& answer) const try {
    grpc::Status status = Authorize(context, {Role::kDetector, Role::kOperator});
    if (status.ok()) status = badge_.Check(context);
    if (status.ok() && !store_.sound()) throw Error("the disk fails or hangs");
    if (status.ok()) answer();
    return status;
  } catch (const Error& error) {
    return {grpc::FAILED_PRECONDITION, error.what()};
  }

  void Maintain(const std::stop_token& stop) try { sums_.Maintain(stop); } catch (const Error& error) {
    if (std::exchange(last_failure_, error.what()) != error.what())
      LogWarning("questions about records may be slow", {{"cause", error.what()}});
  }

  SumStore sums_;
  const BatchStore& store_;
  const SpanLedger& ledger_;
  const SiteBadge& badge_;
  const std::function<bool()> caught_up_;
  std::string last_failure_;
  Repeater summing_;
};

}  // namespace

std::unique_ptr<grpc::Service> MakeSumService(Disk& disk, BatchStore& store, const SpanLedger& ledger,
                                              const SiteBadge& badge, std::function<bool()> caught_up) {
  return std::make_unique<SumService>(disk, store, ledger, badge, std::move(caught_up));
}

}  // namespace ripplemap
