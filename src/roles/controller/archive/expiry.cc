#include "roles/controller/archive/expiry.h"

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <array>

#include "plumbing/base/log.h"
#include "plumbing/base/moment.h"
#include "questions/source/tests_behind.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/chain.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

// Each review reads the whole chain, and writes the remnant anew.
constexpr int kReviewsPerRetention = 8;
constexpr size_t kTestsPerWrite = 4096;

// Picks the tests that outlive their releases: those that the oldest kept version rests on, and the last of
// each claim and outcome, which a later version may still name.
class Remnant {
 public:
  Remnant(Archive& archive, const pb::Map& oldest) : archive_(archive) {
    for (std::string& experiment : ExperimentsOf(oldest)) needed_.insert(std::move(experiment));
  }

  // Newest first.
  void Sift(pb::TestRecord test) {
    const bool is_last = claims_.insert({test.from(), test.to(), test.kind(), test.outcome()}).second;
    if (!is_last && !needed_.contains(test.experiment())) return;
    needed_.insert(test.rests_on().begin(), test.rests_on().end());
    unwritten_.push_back(std::move(test));
    if (unwritten_.size() == kTestsPerWrite) WriteTests();
  }

  // Returns its ID.
  std::string Write() {
    WriteTests();
    std::reverse(release_.mutable_packs()->begin(), release_.mutable_packs()->end());
    const pb::Blob blob = MakeBlob(kReleaseBlob, release_.SerializeAsString());
    archive_.Write({blob});
    return blob.id();
  }

 private:
  void WriteTests() {
    std::ranges::reverse(unwritten_);
    std::vector<pb::Blob> blobs;
    const Packs packs = AddTests(std::exchange(unwritten_, {}), blobs);
    release_.mutable_packs()->Add(packs.rbegin(), packs.rend());
    archive_.Write(std::move(blobs));
  }

  Archive& archive_;
  absl::flat_hash_set<std::string> needed_;
  absl::flat_hash_set<std::array<std::string, 4>> claims_;
  std::vector<pb::TestRecord> unwritten_;
  pb::Release release_;
};

// The oldest of the versions with which the newest map's rules compare it, or else the head's own.
uint32_t OldestCompared(Archive& archive, const pb::Head& head, const std::stop_token& stop) {
  uint32_t oldest = head.version();
  std::optional<std::vector<Moment>> left;
  WalkChain(archive, head, head.release(), "", [&](const std::string&, const pb::Release& release) {
    if (stop.stop_requested()) throw Error("the term has ended");
    if (!release.has_map()) return;
    const uint32_t version = release.summary().version();
    const Micros published =
        google::protobuf::util::TimeUtil::TimestampToMicroseconds(release.summary().published());
    if (!left) {
      left.emplace();
      const pb::Map newest = ReadMap(archive, release.map());
      for (const pb::Catalog::NeverRule& rule : newest.catalog().never()) {
        if (!rule.new_since().empty()) left->push_back(Moment::Parse(rule.new_since(), published));
      }
    }
    const auto names_it = [&](const Moment& since) {
      return since.time ? published <= *since.time : version == since.version;
    };
    if (std::erase_if(*left, names_it) > 0) oldest = version;
  });
  return oldest;
}

}  // namespace

pb::Horizon PlanHorizon(Archive& archive, const pb::Head& head, Micros retention,
                        const std::stop_token& stop) {
  pb::Horizon unmoved = head.horizon();
  unmoved.set_reviewed_at_us(head.ran_us());
  pb::Horizon horizon = unmoved;
  const uint32_t compared = OldestCompared(archive, head, stop);
  std::optional<Remnant> remnant;
  pb::VersionSummary first;  // of those that expire
  WalkChain(archive, head, head.release(), "", [&](const std::string&, const pb::Release& release) {
    if (stop.stop_requested()) throw Error("the term has ended");
    if (!remnant) {
      if (!release.has_map() || release.ran_us() > head.ran_us() - retention) return;
      if (release.summary().version() > compared) return;
      horizon.set_version(release.summary().version());
      horizon.set_expired(release.previous());
      remnant.emplace(archive, ReadMap(archive, release.map()));
      return;
    }
    if (release.has_map()) first = release.summary();
    for (int i = release.packs_size(); i-- > 0;) {
      const std::string& pack = release.packs(i).blob();
      if (IsGivenUp(head, pack)) continue;
      std::vector<pb::TestRecord> tests =
          ReadTests(archive, {&pack, 1}, [](const pb::TestRecord&) { return true; });
      for (; !tests.empty(); tests.pop_back()) remnant->Sift(std::move(tests.back()));
    }
  });
  if (!remnant || first.version() == 0) return unmoved;
  if (!horizon.has_first()) *horizon.mutable_first() = first;
  auto& earlier = *horizon.mutable_earlier_remnants();
  if (!horizon.remnant().empty()) horizon.add_earlier_remnants(horizon.remnant());
  if (earlier.size() > kReviewsPerRetention) earlier.erase(earlier.begin());
  horizon.set_remnant(remnant->Write());
  return horizon;
}

std::optional<pb::Horizon> Expiry::Step(const pb::Head& head) {
  if (plan_.valid()) {
    try {
      if (plan_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) return plan_.get();
    } catch (const Error& error) {
      LogWarning("no old version can expire", {{"error", error.what()}});
    }
    return std::nullopt;
  }
  const Micros retention = (head.history_days() > 0 ? head.history_days() : kDefaultHistoryDays) * kDay;
  if (head.ran_us() < std::max({retention, next_attempt_,
                                head.horizon().reviewed_at_us() + retention / kReviewsPerRetention}))
    return std::nullopt;
  next_attempt_ = head.ran_us() + kHour;
  std::packaged_task<pb::Horizon(const std::stop_token&)> task(
      [this, head, retention](const std::stop_token& stop) {
        return PlanHorizon(archive_, head, retention, stop);
      });
  plan_ = task.get_future();
  thread_ = std::jthread(std::move(task));
  return std::nullopt;
}

}  // namespace ripplemap::controller
