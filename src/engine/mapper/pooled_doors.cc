#include "engine/mapper/pooled_doors.h"

#include <algorithm>

#include "engine/mapper/pooled_paths.h"

namespace ripplemap {
namespace {

constexpr Micros kLongestDoubt = kHour;

}  // namespace

const std::vector<ServiceId>& PooledDoors::Suspects(const Survey& survey, const Catalog& catalog, HostId host,
                                                    PairKey pair) {
  const HostView& view = survey.host(host);
  if (FirstOf(pair) == kNoService || view.pooled_in.empty()) return none_;
  Answers& answers = hosts_[host];
  const Micros now = view.summarized;
  const size_t pools = view.pooled_in.size() + view.pooled_out.size();
  if (now >= answers.expires || pools != answers.pools) {
    absl::erase_if(answers.by_pair, [&](const auto& entry) {
      return entry.second.suspects.empty() || entry.second.last_found < now - 2 * kLongestDoubt;
    });
    for (auto& [key, answer] : answers.by_pair) answer.current = false;
    answers.pools = pools;
    answers.expires = now + TimeToKeepAnswers(view);
  }
  Answer& answer = answers.by_pair[pair];
  if (std::exchange(answer.current, true)) return answer.suspects;
  if (!answers.calls || answers.revision != survey.revision() || &answers.calls->catalog() != &catalog) {
    answers.calls.emplace(survey, catalog, now);
    answers.revision = survey.revision();
  }
  if (auto found = NeighboursBehindPools(*answers.calls, host, pair); !found.empty()) {
    if (answer.suspects.empty()) answer.first_found = now;
    answer.last_found = now;
    answer.suspects = std::move(found);
  } else if (now - answer.last_found >=
             std::min((answer.last_found - answer.first_found) / 2, kLongestDoubt)) {
    answer.suspects.clear();
  }
  return answer.suspects;
}

}  // namespace ripplemap
