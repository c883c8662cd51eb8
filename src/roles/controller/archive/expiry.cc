#include "roles/controller/archive/expiry.h"

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <array>

#include <limits>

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

Micros MicrosOf(const google::protobuf::Timestamp& time) {
  return google::protobuf::util::TimeUtil::TimestampToMicroseconds(time);
}

// Picks the tests that outlive their releases: those that the oldest kept versions rest on, and the last of
// each claim and outcome, which a later version may still name.
class Remnant {
 public:
  Remnant(Archive& archive, const pb::Map& oldest) : archive_(archive) { KeepTestsOf(oldest); }

  // Oldest first, and before any test.
  void KeepVersion(pb::Release release) {
    KeepTestsOf(ReadMap(archive_, release.map()));
    release.clear_packs();
    release.clear_earlier();
    release.set_previous(release_.previous());
    release_.set_previous(Store(release));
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
    return Store(release_);
  }

 private:
  void KeepTestsOf(const pb::Map& map) {
    for (std::string& experiment : ExperimentsOf(map)) needed_.insert(std::move(experiment));
  }

  std::string Store(const pb::Release& release) {
    const pb::Blob blob = MakeBlob(kReleaseBlob, release.SerializeAsString());
    archive_.Write({blob});
    return blob.id();
  }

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

// What the newest map's rules compare it with.
struct Compared {
  Micros all_since = std::numeric_limits<Micros>::max();  // an age comes to name each later version in turn
  std::vector<pb::Release> fixed;                         // oldest first, each with the time of its replacing
};

Compared FindCompared(Archive& archive, const pb::Head& head, const std::stop_token& stop) {
  Compared compared;
  std::vector<Moment> left;
  const pb::Map newest = ReadNewestMap(archive, head);
  const Micros now = MicrosOf(newest.published());
  for (const pb::Catalog::NeverRule& rule : newest.catalog().never()) {
    if (rule.new_since().empty()) continue;
    const Moment since = Moment::Parse(rule.new_since(), now);
    if (since.time && since.time != Moment::Parse(rule.new_since(), now + kDay).time) {
      compared.all_since = std::min(compared.all_since, *since.time);
    } else {
      left.push_back(since);
    }
  }
  if (left.empty()) return compared;
  pb::StoredMap next = head.map();
  WalkChain(archive, head, head.release(), "", [&](const std::string&, const pb::Release& release) {
    if (stop.stop_requested()) throw Error("the term has ended");
    if (!release.has_map()) return;
    pb::VersionSummary summary = release.summary();
    const bool some_are_lost = next.version() > summary.version() + 1;
    if (!summary.has_replaced())
      *summary.mutable_replaced() = some_are_lost ? next.unread_since() : next.published();
    next = release.map();
    *next.mutable_published() = summary.published();
    const auto names_it = [&](const Moment& since) {
      return since.time ? MicrosOf(summary.published()) <= *since.time : summary.version() == since.version;
    };
    const auto is_lost = [&](const std::string& id) { return IsGivenUp(head, id); };
    if (std::erase_if(left, names_it) > 0 && std::ranges::none_of(FilesOf(release.map()), is_lost))
      *compared.fixed.insert(compared.fixed.begin(), release)->mutable_summary() = summary;
  });
  return compared;
}

}  // namespace

pb::Horizon PlanHorizon(Archive& archive, const pb::Head& head, Micros retention,
                        const std::stop_token& stop) {
  pb::Horizon unmoved = head.horizon();
  unmoved.set_reviewed_at_us(head.ran_us());
  pb::Horizon horizon = unmoved;
  const Compared compared = FindCompared(archive, head, stop);
  std::optional<Remnant> remnant;
  pb::VersionSummary first;  // of those that expire
  WalkChain(archive, head, head.release(), "", [&](const std::string&, const pb::Release& release) {
    if (stop.stop_requested()) throw Error("the term has ended");
    if (!remnant) {
      if (!release.has_map() || release.ran_us() > head.ran_us() - retention) return;
      if (MicrosOf(release.summary().published()) > compared.all_since) return;
      horizon.set_version(release.summary().version());
      horizon.set_expired(Before(release, head));
      remnant.emplace(archive, ReadMap(archive, release.map()));
      for (const pb::Release& fixed : compared.fixed) {
        if (fixed.summary().version() < horizon.version()) remnant->KeepVersion(fixed);
      }
      return;
    }
    if (release.has_map() && !release.summary().has_replaced()) first = release.summary();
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
