#include "engine/mapper/gains/dependent.h"

#include <algorithm>
#include <cereal/archives/binary.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/vector.hpp>
#include <sstream>

#include "engine/span/claim_key.h"
#include "plumbing/base/error.h"

namespace cereal {

template <typename Archive, std::derived_from<google::protobuf::Message> Proto>
void serialize(Archive& archive, Proto& proto) {
  std::string bytes = proto.SerializeAsString();
  archive(bytes);
  if (Archive::is_loading::value && !proto.ParseFromString(bytes))
    throw ripplemap::Error("a part is malformed");
}

}  // namespace cereal

namespace ripplemap {
namespace {

// It rises with each change of what is saved, or of what that means. Tests can be made again, so no release
// reads another's.
constexpr uint32_t kLayout = 29;

void CountLosses(const pb::Tally& bets, int64_t& lost) {
  const Tally tally(bets);
  for (const Tally::Entry& entry : tally.entries()) {
    const auto count = static_cast<int64_t>(entry.count);
    if (entry.marked() && entry.level() != 0) lost += entry.level() < 0 ? count : -count;
  }
}

}  // namespace

template <typename Archive>
void serialize(Archive& archive, Tally& tally) {
  pb::Tally stored;
  tally.Store(stored);
  archive(stored);
  if (Archive::is_loading::value) tally = Tally(stored);
}

void Dependent::Add(const pb::Evidence& evidence, SpanId span) {
  steps_.Add(evidence, span);
  is_consumer_ |= evidence.of_consumer();
  followed_ = SpanStart(span);
  Study& study = studies_.try_emplace(ToOf(evidence.claim()), Study{.opened = SpanStart(span)}).first->second;
  if (!study.retested) return;
  study.lost.resize(std::max<size_t>(study.lost.size(), evidence.steps_size() + 1));
  CountLosses(evidence.tally(), study.lost[0]);
  for (int i = 0; i < evidence.steps_size(); ++i) CountLosses(evidence.steps(i).tally(), study.lost[i + 1]);
}

Dependent::Findings Dependent::Review(Micros now, const Rules& rules) {
  Findings findings;
  for (auto& [dependency, study] : studies_) {
    if (study.has_edge && !study.retested) {
      if (now - study.proved < rules.retest_after) continue;
      study.retested = now;
      steps_.Restart(dependency);
    } else if (std::optional<Steps::Proof> proof = steps_.Prove(dependency, rules.threshold)) {
      study = {.opened = study.retested.value_or(study.opened),
               .proof = std::move(proof),
               .proved = now,
               .has_edge = true};
      steps_.Settle(dependency);
      findings.proved.push_back(dependency);
    }
  }
  findings.opened = steps_.Review(now, 2 * rules.retest_after);
  std::erase_if(studies_,
                [&](const auto& entry) { return !entry.second.has_edge && !steps_.IsAhead(entry.first); });
  return findings;
}

void Dependent::Reopen(ServiceId dependency, Micros now) {
  Study& study = studies_.try_emplace(dependency, Study{.opened = now}).first->second;
  if (!std::exchange(study.has_edge, true)) study.retested = study.opened;
}

void Dependent::Retry(ServiceId dependency, Micros asked, double threshold, Micros now) {
  if (const auto found = studies_.find(dependency); found != studies_.end() && found->second.has_edge) {
    Study& study = found->second;
    // A new leader takes every request for new.
    if (study.proved >= asked) return;
    study.retested = study.retested.value_or(now);
  }
  steps_.Retry(dependency, asked, threshold, now);
}

void Dependent::Forget(ServiceId dependency) {
  steps_.Restart(dependency);
  studies_.erase(dependency);
}

Retest Dependent::RetestOf(ServiceId dependency) const {
  Retest retest;
  if (const std::optional<pb::TestRecord::Part> nearest = steps_.Nearest(dependency))
    retest.statistic = nearest->statistic();
  const auto study = studies_.find(dependency);
  if (study != studies_.end() && !study->second.lost.empty())
    retest.marks = std::max<int64_t>(std::ranges::max(study->second.lost), 0);
  return retest;
}

std::string Dependent::Save() const {
  std::ostringstream bytes;
  cereal::BinaryOutputArchive archive(bytes);
  archive(kLayout, steps_, studies_, is_consumer_);
  return std::move(bytes).str();
}

void Dependent::Load(std::string_view bytes) try {
  std::istringstream in{std::string(bytes)};
  cereal::BinaryInputArchive archive(in);
  uint32_t layout = 0;
  archive(layout);
  if (layout != kLayout) return;
  Dependent loaded;
  archive(loaded.steps_, loaded.studies_, loaded.is_consumer_);
  *this = std::move(loaded);
} catch (const std::exception&) {
  // The claims are stored apart, and are tested again.
}

}  // namespace ripplemap
