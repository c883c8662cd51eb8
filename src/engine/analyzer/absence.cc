#include "engine/analyzer/absence.h"

#include <queue>

namespace ripplemap {
namespace {

constexpr Offset kAfterAnswer = 5 * kMillisecond;
// The time just before a request shares its bursts, but may hold calls by the request's own client, which
// would cancel the request's. So calls are also counted this much earlier.
constexpr Offset kMuchEarlier = 137 * kMillisecond;

struct Window {
  Offset start = 0;
  Offset length = 0;
};

size_t CountStarts(std::span<const Request> requests, Offset from, Offset length) {
  return std::ranges::lower_bound(requests, from + length, {}, &Request::start) -
         std::ranges::lower_bound(requests, from, {}, &Request::start);
}

Offset LengthOf(const Request& request) {
  return request.end == kNever ? 0 : request.end - request.start + kAfterAnswer;
}

// Some requests' times, far enough apart for no call to count twice. Taking the first that fits would put a
// lull before each, and a slow call's lack in that lull would cancel the request's own. So they are taken by
// number.
std::vector<Window> SampleRequests(std::span<const Request> requests) {
  constexpr int kLengthsApart = 3;
  int64_t lengths = 0;
  for (const Request& request : requests) lengths += LengthOf(request);
  const size_t stride = 1 + kLengthsApart * lengths / kSpanLength;
  std::vector<Window> windows;
  int64_t more_requests = 0;  // in the windows than before them: one for each, if requests come at random
  for (size_t i = 0; i < requests.size(); i += stride) {
    const Window window{requests[i].start, LengthOf(requests[i])};
    if (window.length == 0 ||
        (!windows.empty() && window.start < windows.back().start + 2 * windows.back().length))
      continue;
    windows.push_back(window);
    more_requests += static_cast<int64_t>(CountStarts(requests, window.start, window.length)) -
                     static_cast<int64_t>(CountStarts(requests, window.start - window.length, window.length));
  }
  // Requests that come like clockwork would each cancel the next one's calls.
  return 2 * more_requests >= std::ssize(windows) ? windows : std::vector<Window>();
}

// Calls in each window, less those in as long a time that ends `gap` before it.
void Score(std::span<const Window> windows, Offset gap, const Stream<Call>& calls, const Timeline& timeline,
           Tally& tally) {
  for (const auto& [start, length] : windows) {
    if (!timeline.Covers(start, length + gap, length)) continue;
    const auto during = static_cast<double>(calls.Count(start, start + length));
    const auto before = static_cast<double>(calls.Count(start - gap - length, start - gap));
    tally.Add(Coin{}, LevelOf(during - before));
  }
}

// In order of release.
std::vector<Request> LocalRequests(std::span<const Slot> services, const Timeline& timeline) {
  std::vector<Request> local;
  std::ranges::copy_if(timeline.requests().all(), std::back_inserter(local), [&](const Request& request) {
    return request.local && request.end != kNever && std::ranges::count(services, request.service) > 0;
  });
  std::ranges::sort(local, {}, &Request::released);
  return local;
}

// Each of the neighbours' requests answers for one call, so a second one that is made beside it is left over.
// A request without a call counts as a call, since others like it must have answered for calls that weren't
// theirs.
Stream<Call> LeftOver(const Stream<Call>& calls, std::span<const Request> neighbours) {
  std::vector<Call> left;
  std::priority_queue<Offset, std::vector<Offset>, std::greater<>> ends;
  auto next = neighbours.begin();
  const auto advance = [&](Offset time) {
    for (; next != neighbours.end() && next->released() <= time; ++next) ends.push(next->end);
    for (; !ends.empty() && ends.top() < time; ends.pop()) left.push_back({.start = ends.top()});
  };
  for (const Call& call : calls.all()) {
    advance(call.start);
    if (ends.empty()) {
      left.push_back(call);
    } else {
      ends.pop();
    }
  }
  advance(kNever);
  std::ranges::sort(left, {}, &Call::start);  // a far client's request may seem to end before it starts
  return Stream(std::move(left));
}

// Whether most of these requests would meet some call by chance.
bool TooBusyToMatch(std::span<const Request> neighbours, const Stream<Call>& calls) {
  constexpr double kMostCallsByChance = 0.7;
  double lengths = 0;
  for (const Request& request : neighbours) lengths += request.end - request.released();
  return lengths * static_cast<double>(calls.all().size()) / kSpanLength >
         kMostCallsByChance * static_cast<double>(neighbours.size());
}

// The holds on those that began while one of `requests` was in flight. A call that is made beside one goes
// ahead.
std::vector<Window> HoldsWithin(std::span<const Request> neighbours, std::span<const Request> requests) {
  std::vector<Window> holds;
  auto next = requests.begin();
  Offset busy_until = -kNever;
  for (const Request& held : neighbours) {
    if (!held.coin.marked) continue;
    for (; next != requests.end() && next->start <= held.start; ++next)
      busy_until = std::max(busy_until, next->end);
    if (held.start < busy_until) holds.push_back({held.start, held.coin.hold_us});
  }
  return holds;
}

}  // namespace

void StudyWatch(const pb::Briefing::Watch& watch, const Timeline& timeline, HostFacts& facts,
                EvidenceBook& book) {
  const auto tally = [&](pb::Evidence::Kind kind) -> Tally& {
    return book.TallyOf({watch.caller(), watch.callee(), kind});
  };
  const std::span<const Request> requests = timeline.RequestsTo(facts.services.Of(watch.caller()));
  const Stream<Call>& calls = timeline.CallsTo(facts.channels.Of(watch.callee()));
  const std::vector<Window> windows = SampleRequests(requests);
  Score(windows, 0, calls, timeline, tally(pb::Evidence::ABSENCE));
  Score(windows, kMuchEarlier, calls, timeline, tally(pb::Evidence::ABSENCE_BY_EARLIER));

  std::vector<Slot> services;
  for (const ServiceId neighbour : watch.neighbours()) services.push_back(facts.services.Of(neighbour));
  const std::vector<Request> neighbours = LocalRequests(services, timeline);
  if (services.empty() || TooBusyToMatch(neighbours, calls)) return;
  const Stream<Call> left = LeftOver(calls, neighbours);
  Score(windows, 0, left, timeline, tally(pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS));
  Score(windows, kMuchEarlier, left, timeline, tally(pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS_BY_EARLIER));
  Score(HoldsWithin(neighbours, requests), kMuchEarlier, calls, timeline,
        tally(pb::Evidence::ABSENCE_IN_HOLDS));
}

}  // namespace ripplemap
