#pragma once

#include <map>
#include <set>
#include <string>

#include "roles/detector/window.h"
#include "roles/detector/workload.h"

namespace ripplemap::detector {

// Finds the records that come after their span's turn, and reads them for who called: an exporter's late
// records, a second collector's piece, or the spans that a host passes again after its clock was set back.
// Collectors tell which minutes have changed, and those are listed again. Not thread-safe.
class Rereader {
 public:
  static constexpr Micros kPeriod = 30 * kSecond;
  // How old a change may be for a host's new detector to look into it.
  static constexpr Micros kLookBack = 15 * kMinute;

  // The references must outlive it. `name` is the site's.
  Rereader(std::string name, Site& site, Workload& workload, const Clock& clock);

  // Looks into one minute, if any is due; call it several times a second.
  void Step();

 private:
  void FindDueMinutes(const Workload::View& view);
  void Reread(const Workload::View& view, SpanId first);

  const std::string name_;
  Site& site_;
  Workload& workload_;
  const Clock& clock_;
  Micros next_look_ = 0;  // by the steady clock, like the next
  Micros known_until_;
  std::map<HostId, SpanId> positions_;  // each host's next span at the last look
  std::set<SpanId> due_;                // minutes, by their first span
  std::set<SpanId> failed_;
  std::set<SpanId> partly_seen_;  // due again when one of the `missed_` collectors is back
  std::set<std::string> missed_;
};

}  // namespace ripplemap::detector
