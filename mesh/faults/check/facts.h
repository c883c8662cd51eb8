// What several checks need to know of a history.
#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "mesh/faults/history/history.h"

namespace ripplemesh {

inline constexpr Micros kNever = std::numeric_limits<Micros>::max();
inline constexpr Micros kLongestHold = 5 * ripplemap::kMillisecond;
inline constexpr Micros kTimeToPause = 2 * ripplemap::kSecond;

using Nodes = std::map<std::string, history::Node>;  // by name
Nodes NodesOf(const History& events);

// Whether the fault leaves no two of the site's collectors, on different machines, running and in touch.
bool LeavesNoTwoCopies(const Fault& fault, const std::string& site, const Nodes& nodes);
// Whether it cuts every link between the node and the site's collectors, one way or both.
bool CutsFromCollectors(const Fault& fault, const history::Node& node, const std::string& site,
                        const Nodes& nodes);
// Whether it cuts every detector from them. One in another site would take over.
bool BlindsDetectors(const Fault& fault, const std::string& site, const Nodes& nodes);
// Whether it cuts at least those of that site.
bool BlindsOwnDetectors(const Fault& fault, const std::string& site, const Nodes& nodes);
// Whether the detectors of some other site have more hosts than that one has.
bool ShowsTakeover(const ripplemap::pb::ClusterStatus& status, const std::string& site);

// The service whose budget the hold came from, by the logs. Empty if they don't tell.
std::string PayerOf(const history::LoggedHold& hold);

// The highest number that reads had given by each time.
class HighestRead {
 public:
  // In the order in which the reads ended.
  void Add(Micros ended, uint64_t number) {
    if (number > since_.rbegin()->second) since_[ended] = number;
  }
  uint64_t Before(Micros time) const { return std::prev(since_.lower_bound(time))->second; }

 private:
  std::map<Micros, uint64_t> since_ = {{0, 0}};
};

struct SentBatch {
  history::Batch batch;
  Micros sent = 0;
  Micros acknowledged = kNever;
};
// By host, in the order in which they were sent.
std::map<std::string, std::vector<SentBatch>> SentBatches(const History& events);

}  // namespace ripplemesh
