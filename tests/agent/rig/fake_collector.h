#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "formats/records/batch.h"
#include "proto/collector.grpc.pb.h"

namespace ripplemap {

// Acknowledges at once, hands out one plan, and keeps what it was sent. Thread-safe.
class FakeCollector final : public pb::Collector::Service {
 public:
  void SetPlan(const pb::HostPlan& plan);
  // While silent it leaves every message waiting.
  void SetSilent(bool silent) { silent_ = silent; }

  std::vector<Batch> batches() const;
  pb::AgentHealth health() const;

  grpc::Status Report(grpc::ServerContext* context,
                      grpc::ServerReaderWriter<pb::CollectorMessage, pb::AgentMessage>* stream) override;

 private:
  mutable std::mutex mutex_;
  pb::HostPlan plan_;
  std::atomic<bool> silent_ = false;
  std::vector<std::string> batches_;
  pb::AgentHealth health_;
};

}  // namespace ripplemap
