#include "engine/mapper/seen/lead_history.h"

#include <algorithm>

#include "plumbing/base/time.h"

namespace ripplemap {
namespace {

// These are choices. journal/connections-that-lead-back.md has the shares that real programs gave.
constexpr uint32_t kOneOfADaysSpansIn = 10;
constexpr uint32_t kOneOfTheLatestIn = 2;
constexpr uint32_t kFewestSpans = 2;

}  // namespace

pb::Lead LeadHistory::Spans::LeadOfOneIn(uint32_t spans) const {
  const auto suffice = [&](uint64_t count) { return count >= kFewestSpans && count * spans >= all(); };
  if (suffice(server)) return pb::SERVER_LEADS;
  return suffice(uint64_t{server} + passed_on) ? pb::PASSED_ON : pb::CLIENT_LEADS;
}

LeadHistory::Spans LeadHistory::SpansIn(const pb::HostSummary::Leads& stored) {
  return {stored.client(), stored.passed_on(), stored.server()};
}

bool LeadHistory::Add(const pb::HostSummary::Leads& spans) {
  if (SpansIn(spans).all() == 0) return false;
  const pb::Lead before = lead();
  latest_ = SpansIn(spans);
  const uint32_t aging = day_.all() > kDay / kSpanLength ? 2 : 1;
  day_ = {day_.client / aging + latest_.client, day_.passed_on / aging + latest_.passed_on,
          day_.server / aging + latest_.server};
  return lead() != before;
}

pb::Lead LeadHistory::lead() const {
  return std::max(day_.LeadOfOneIn(kOneOfADaysSpansIn), latest_.LeadOfOneIn(kOneOfTheLatestIn));
}

void LeadHistory::Store(pb::MapperState::Row& row) const {
  const auto store = [](const Spans& spans, pb::HostSummary::Leads& stored) {
    stored.set_client(spans.client);
    stored.set_passed_on(spans.passed_on);
    stored.set_server(spans.server);
  };
  if (day_.all() > 0) store(day_, *row.mutable_what()->mutable_leads());
  if (latest_.all() > latest_.client) store(latest_, *row.mutable_latest_leads());
}

LeadHistory LeadHistory::In(const pb::MapperState::Row& row) {
  LeadHistory history;
  history.day_ = SpansIn(row.what().leads());
  history.latest_ = SpansIn(row.latest_leads());
  return history;
}

}  // namespace ripplemap
