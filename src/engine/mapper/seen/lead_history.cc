#include "engine/mapper/seen/lead_history.h"

#include <utility>

#include "plumbing/base/time.h"

namespace ripplemap {

LeadHistory::Spans LeadHistory::SpansIn(const pb::HostSummary::Leads& stored) {
  return {stored.client(), stored.passed_on(), stored.unshown(), stored.server()};
}

bool LeadHistory::Add(const pb::HostSummary::Leads& spans) {
  if (SpansIn(spans).all() == 0) return false;
  const std::pair before(lead(), serving());
  latest_ = SpansIn(spans);
  const uint32_t aging = day_.all() > kDay / kSpanLength ? 2 : 1;
  day_ = {day_.client / aging + latest_.client, day_.passed_on / aging + latest_.passed_on,
          day_.unshown / aging + latest_.unshown, day_.server / aging + latest_.server};
  return std::pair(lead(), serving()) != before;
}

// The shares from here on are choices. journal/connections-that-lead-back.md has what real programs gave.
bool LeadHistory::IsOften(uint64_t (*count)(const Spans&)) const {
  constexpr Share kOfDay = {2, 10};
  constexpr Share kOfLatest = {2, 2};
  return kOfDay.IsMet(count(day_), day_) || kOfLatest.IsMet(count(latest_), latest_);
}

pb::Lead LeadHistory::lead() const {
  constexpr Share kUnexplained = {1, 100};
  if (IsOften([](const Spans& spans) { return spans.server; })) return pb::SERVER_LEADS;
  if (kUnexplained.IsMet(day_.server + day_.unshown, day_)) return pb::UNSHOWN;
  return IsOften([](const Spans& spans) { return spans.passed_on; }) ? pb::PASSED_ON : pb::CLIENT_LEADS;
}

// The less often chance gives a span's result, the fewer such spans it takes.
pb::Serving LeadHistory::serving() const {
  constexpr Share kCameBack = {1, 500};
  constexpr Share kWon = {2, 50};
  constexpr Share kAhead = {3, 2};
  if (IsOften([](const Spans& spans) { return spans.server; })) return pb::WAITS;
  const uint64_t won = day_.server + day_.passed_on;
  const bool relays =
      kCameBack.IsMet(day_.server, day_) || kWon.IsMet(won, day_) || kAhead.IsMet(won + day_.unshown, day_);
  if (relays) return pb::RELAYS;
  const bool is_too_soon =
      Share{1, kWon.one_in}.IsMet(won, day_) || Share{1, kAhead.one_in}.IsMet(won + day_.unshown, day_);
  return is_too_soon ? pb::SERVING_UNKNOWN : pb::ALONE;
}

void LeadHistory::Store(pb::MapperState::Row& row) const {
  const auto store = [](const Spans& spans, pb::HostSummary::Leads& stored) {
    stored.set_client(spans.client);
    stored.set_passed_on(spans.passed_on);
    stored.set_unshown(spans.unshown);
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
