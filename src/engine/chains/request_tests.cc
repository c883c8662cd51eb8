#include "engine/chains/request_tests.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <map>

#include "engine/chains/reporting.h"
#include "engine/core/settled.h"

namespace ripplemap {
namespace {

// Another request can be pushed back by the held one's calls, where both use a callee, but that shows only
// once a reply has come. So the window ends there, unless the request has the owner to itself for longer.
Window WindowOf(const Message& request, Offset start, const Channel& channel, const OwnerSpan& owner) {
  const Offset alone_until = owner.idle().Contain(start - 1) ? owner.NextRequest(request.at + 1) : start;
  const Offset answer = AnswerTo(request, channel, request.at + DeadlineTester::kLongestDeadline);
  if (answer <= alone_until) return {.start = start, .end = answer};
  return {.start = start, .end = std::min(answer, std::max(alone_until, owner.NextReply(start)))};
}

}  // namespace

// One caller's part of a span's requests.
struct RequestTests::Requests {
  std::vector<const pb::Origin*> origins;
  std::vector<const Message*> messages;
  std::vector<std::pair<const Flip*, double>> flips;  // with the doubt
};

void RequestTests::Analyze(SpanId span, const OwnerSpan& owner, const pb::Briefing& briefing,
                           pb::HostReport& report) {
  absl::erase_if(links_, [&](const auto& link) { return link.second.last_seen < span - kDay / kSpanLength; });
  if (links_.empty() && owner.called().empty()) return;
  for (const auto& [stream, origins, timed] : owner.served()) {
    const Channel& channel = *stream.channel;
    const ServiceId service = channel.service;
    std::map<ServiceId, Requests> by_caller;
    std::vector<Requests*> by_peer(origins.size());
    for (size_t peer = 0; peer < origins.size(); ++peer) {
      if (origins[peer] == nullptr) continue;
      by_peer[peer] = &by_caller[origins[peer]->caller()];
      by_peer[peer]->origins.push_back(origins[peer]);
    }
    for (const Message& request : channel.requests) {
      if (Requests* requests = by_peer[request.peer]) requests->messages.push_back(&request);
    }
    for (const Flip& flip : stream.flips) {
      if (flip.message == kUnrecorded) continue;
      const uint16_t peer = channel.requests[flip.message].peer;
      if (by_peer[peer] != nullptr) by_peer[peer]->flips.emplace_back(&flip, origins[peer]->doubt());
    }
    for (const auto& [caller, requests] : by_caller) {
      Link& link = links_[{service, caller}];
      link.last_seen = span;
      link.requests += static_cast<double>(requests.messages.size());
      Test(owner, stream, requests, briefing, link, report);
    }
    for (auto link = links_.lower_bound({service, 0}); link != links_.end() && link->first.first == service;
         ++link)
      link->second.all_requests += static_cast<double>(channel.requests.size());
  }
}

void RequestTests::Test(const OwnerSpan& owner, const Stream& stream, const Requests& requests,
                        const pb::Briefing& briefing, Link& link, pb::HostReport& report) {
  const Channel& channel = *stream.channel;
  const ServiceId caller = requests.origins.front()->caller();
  const auto claim = [&](ServiceId callee) { return ClaimOf(caller, ClaimKind::kReaches, callee); };
  absl::erase_if(link.callees, [&](const auto& callee) { return IsSettled(briefing, claim(callee.first)); });
  for (const auto& [callee, calls] : owner.called()) {
    if (callee != caller && callee != channel.service && !link.callees.contains(callee) &&
        !IsSettled(briefing, claim(callee)))
      link.callees.emplace(callee, std::make_unique<DeadlineTester>());
  }
  if (link.callees.empty()) return;

  std::vector<Window> trials;
  absl::btree_set<const Message*> held;
  for (const auto& [flip, doubt] : requests.flips) {
    const Message& request = channel.requests[flip->message];
    trials.push_back(WindowOf(request, flip->at, channel, owner));
    if (flip->coin.marked) held.insert(&request);
  }
  std::vector<std::pair<Window, std::array<Window, 2>>> rehearsals;
  for (size_t i = 0; i < requests.messages.size();
       i += RehearsalStride(requests.messages.size(), link.requests)) {
    const Message& request = *requests.messages[i];
    const auto window = [&](Offset hold) {
      return WindowOf(request, request.at - stream.lead - hold, channel, owner);
    };
    if (held.contains(&request) || !DeadlineTester::Covers(request.at, owner.until())) continue;
    rehearsals.push_back({window(0), {window(DeadlineTester::kHolds[0]), window(DeadlineTester::kHolds[1])}});
  }
  const double most_doubt = std::ranges::max(requests.origins, {}, &pb::Origin::doubt)->doubt();

  for (const auto& [callee, tester] : link.callees) {
    const std::span<const Offset> calls = owner.CallsTo(callee);
    for (size_t i = 0; tester->promising() && i < trials.size(); ++i) {
      const auto [flip, doubt] = requests.flips[i];
      if (DeadlineTester::Covers(flip->at, owner.until()))
        tester->Bet(calls, trials[i], flip->coin, channel.requests[flip->message].name, doubt);
    }
    ReportBets(tester->TakeBets(), claim(callee), stream.key, callee, requests.origins, report);
    for (const auto& [sham, if_held] : rehearsals) tester->Rehearse(calls, sham, if_held);
    tester->Choose(most_doubt);
  }
}

void RequestTests::AddWishes(const ChannelHistory& history, pb::Wishes& wishes) const {
  absl::btree_map<ChannelKey, std::vector<Need>> needs;
  for (const auto& [ends, link] : links_) {
    const auto [service, caller] = ends;
    for (const auto& [callee, tester] : link.callees) {
      if (!tester->promising()) continue;
      needs[KeyOf(service, true)].push_back(
          tester->NeedOf(ClaimOf(caller, ClaimKind::kReaches, callee), link.requests / link.all_requests));
    }
  }
  WishForMarks(needs, history, wishes);
}

}  // namespace ripplemap
