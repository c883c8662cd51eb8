#include "roles/detector/sums_post.h"

#include <algorithm>
#include <utility>

namespace ripplemap::detector {
namespace {

constexpr size_t kMostWaitingBytes = size_t{512} << 20;
constexpr size_t kBytesPerParcel = size_t{1} << 20;

}  // namespace

void SumsPost::Follow(const pb::SyncReply& reply) {
  const absl::MutexLock lock(&mutex_);
  term_ = reply.term();
  controllers_.assign(reply.controllers().begin(), reply.controllers().end());
  if (std::exchange(lineage_, reply.lineage()) == reply.lineage()) return;
  waiting_.clear();
  bytes_ = 0;
}

void SumsPost::Collect(pb::HostReport& report) {
  if (!report.has_pulses()) return;
  auto& instances = *report.mutable_pulses()->mutable_instances();
  const absl::MutexLock lock(&mutex_);
  for (pb::HostPulses::Instance& instance : instances) {
    std::string sums = std::exchange(*instance.mutable_sums(), {});
    if (sums.empty() || bytes_ > kMostWaitingBytes) continue;
    bytes_ += sums.size();
    pb::SumsParcel::Instance& waiting = waiting_.emplace_back(Waiting{clock_.Steady() + kDelay}).instance;
    waiting.set_span(report.span());
    waiting.set_host(report.host());
    waiting.set_service(instance.service());
    waiting.set_sums(std::move(sums));
  }
  const auto is_empty = [](const pb::HostPulses::Instance& instance) { return instance.log().empty(); };
  instances.erase(std::remove_if(instances.begin(), instances.end(), is_empty), instances.end());
}

std::vector<SumsPost::Letter> SumsPost::Take() {
  std::vector<Letter> letters;
  const absl::MutexLock lock(&mutex_);
  struct Last {
    size_t place = 0;
    size_t bytes = kBytesPerParcel;
  };
  std::vector<Last> last(controllers_.size());
  for (; !waiting_.empty() && waiting_.front().due <= clock_.Steady(); waiting_.pop_front()) {
    pb::SumsParcel::Instance& instance = waiting_.front().instance;
    bytes_ -= instance.sums().size();
    const uint32_t shard = instance.service() % std::max<size_t>(last.size(), 1);
    if (last.empty() || controllers_[shard].empty()) continue;
    if (last[shard].bytes >= kBytesPerParcel) {
      last[shard] = {letters.size(), 0};
      pb::SumsParcel& parcel = letters.emplace_back(Letter{controllers_[shard]}).parcel;
      parcel.set_term(term_);
      parcel.set_shard(shard);
    }
    last[shard].bytes += instance.sums().size();
    *letters[last[shard].place].parcel.add_instances() = std::move(instance);
  }
  return letters;
}

}  // namespace ripplemap::detector
