#include "roles/collector/testing/test_agent.h"

#include "formats/records/codec.h"
#include "formats/records/testing/sample_batch.h"

namespace ripplemap {

TestAgent::TestAgent(const TestSite& site, const std::string& host)
    : TestAgent(site, host, {Role::kAgent, host}) {}

TestAgent::TestAgent(const TestSite& site, const std::string& host, const Identity& certified)
    : host_(host), uplink_(loop_, host, site.Dial(certified), Listen()) {}

Uplink::Listener TestAgent::Listen() {
  return {.on_acknowledged =
              [this](uint64_t batches, Micros sent_at) {
                const std::scoped_lock lock(mutex_);
                heard_.acknowledged = batches;
                heard_.vouched_until = sent_at;
              },
          .on_plan =
              [this](const pb::HostPlan& plan) {
                const std::scoped_lock lock(mutex_);
                heard_.plan = plan;
              },
          .on_plan_fresh =
              [this](Micros until) {
                const std::scoped_lock lock(mutex_);
                heard_.fresh_until = until;
              },
          .on_failure =
              [this](const std::string& collector, const std::string& why) {
                const std::scoped_lock lock(mutex_);
                heard_.failures += collector + ": " + why + "\n";
              }};
}

void TestAgent::Send(BatchHeader header) {
  header.piece.host = host_;
  uplink_.Send(EncodeBatch(sent_.emplace_back(SampleBatch(header))));
}

void TestAgent::SendSpan(SpanId span, Seal seal) {
  Send({.piece = {span}, .index = 0});
  Send({.piece = {span}, .index = 1});
  Send({.piece = {span}, .index = 2, .seal = seal});
}

TestAgent::Heard TestAgent::heard() const {
  const std::scoped_lock lock(mutex_);
  return heard_;
}

}  // namespace ripplemap
