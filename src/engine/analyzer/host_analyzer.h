#pragma once

#include <memory>

#include "engine/catalog/catalog.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Turns one host's spans into evidence. It scores each span with what it learned from earlier ones, so
// keep one analyzer for each host and feed it spans in rising order; gaps are fine. Losing an analyzer
// costs only the time to learn again. Deterministic; not thread-safe; no clock, socket or disk.
class HostAnalyzer {
 public:
  HostAnalyzer();
  HostAnalyzer(HostAnalyzer&&) noexcept;
  HostAnalyzer& operator=(HostAnalyzer&&) noexcept;
  ~HostAnalyzer();

  // `span` must be complete. `briefing` is the newest one known for the host, and may be empty or old.
  // With a `share` under 1, the tests do only that much of their work, and all that is counted stays whole.
  // No coin of the span may have a part in it.
  pb::HostReport Analyze(const Catalog& catalog, const pb::Briefing& briefing, HostSpan span,
                         double share = 1);
  // Only who called whom, as in pb::HostReport::sightings. `span` need not be complete.
  pb::HostSummary Sight(HostSpan span);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ripplemap
