#include "tests/agent/rig/fake_collector.h"

#include <algorithm>

#include "formats/records/codec.h"
#include "plumbing/base/clock.h"

namespace ripplemap {

void FakeCollector::SetPlan(const pb::HostPlan& plan) {
  const std::scoped_lock lock(mutex_);
  plan_ = plan;
}

std::vector<Batch> FakeCollector::batches() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Batch> decoded;
  decoded.reserve(batches_.size());
  for (const std::string& bytes : batches_) decoded.push_back(DecodeBatch(bytes));
  return decoded;
}

pb::AgentHealth FakeCollector::health() const {
  const std::scoped_lock lock(mutex_);
  return health_;
}

grpc::Status FakeCollector::Report(grpc::ServerContext* context,
                                   grpc::ServerReaderWriter<pb::CollectorMessage, pb::AgentMessage>* stream) {
  pb::AgentMessage message;
  while (stream->Read(&message)) {
    while (silent_ && !context->IsCancelled()) SleepFor(10 * kMillisecond);
    if (silent_) break;
    std::unique_lock lock(mutex_);
    for (const std::string& batch : message.batches()) {
      if (std::ranges::find(batches_, batch) == batches_.end()) batches_.push_back(batch);
    }
    if (message.has_health()) health_ = message.health();
    pb::CollectorMessage answer;
    answer.set_acknowledged(message.serial());
    answer.set_fresh_for_us(kMinute);
    *answer.mutable_plan() = plan_;
    lock.unlock();
    stream->Write(answer);
  }
  return grpc::Status::OK;
}

}  // namespace ripplemap
