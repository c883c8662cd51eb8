#include "engine/mapper/shut_doors.h"

#include <absl/container/btree_set.h>

#include "engine/mapper/pooled_paths.h"

namespace ripplemap {
namespace {

bool MayBeRaced(const LinkSummary& link) {
  return link.caller() != kNoService && link.tie() == LinkSummary::FOLLOWS && link.sharp() && !link.refuted();
}

// The instances that the link's step calls besides, by service and host.
std::vector<PairKey> Siblings(const HostView& host, const LinkSummary& link) {
  absl::btree_set<PairKey> siblings;
  for (const LinkSummary& other : host.LinksOf(link.caller())) {
    if (other.tie() != LinkSummary::FOLLOWS || other.after() != link.after() ||
        other.callee() == link.callee())
      continue;
    for (auto flow = host.flows.lower_bound(PairOf(other.callee(), 0));
         flow != host.flows.end() && flow->first < PairOf(other.callee(), kNoHost); ++flow)
      siblings.insert(flow->first);
  }
  return {siblings.begin(), siblings.end()};
}

bool NothingBehind(const PooledCalls& calls, const PooledSigns& signs, const LinkSummary& link,
                   ServiceId neighbour) {
  if (signs.uneven()) return false;
  if (neighbour == kNoService) {
    std::vector<PairKey> siblings = Siblings(calls.host(signs.host()), link);
    std::erase_if(siblings, [&](PairKey one) { return signs.TooFewBehind(FirstOf(one), SecondOf(one)); });
    return !LeadBackOverPool(calls, signs, siblings);
  }
  const PairKey instance = PairOf(neighbour, signs.host());
  return signs.TooFewBehind(neighbour, signs.host()) ||
         (signs.TwinLacksCalls(neighbour) && !LeadBackOverPool(calls, signs, {&instance, 1}));
}

}  // namespace

// A link no longer lists a door that is shut, so those are searched behind again too.
ShutDoors::Blind ShutDoors::Search(const PooledCalls& calls, HostId host, const Blind& before) {
  Blind blind;
  absl::btree_set<Door> open;
  for (const LinkSummary& link : calls.host(host).links) {
    if (!MayBeRaced(link)) continue;
    const auto door_into = [&](ServiceId id) { return Door(link.caller(), link.after(), link.callee(), id); };
    absl::btree_set<ServiceId> neighbours(link.doors().begin(), link.doors().end());
    if (link.behind_sibling()) neighbours.insert(kNoService);
    for (auto door = before.lower_bound(door_into(0)); door != before.upper_bound(door_into(kNoService));
         ++door)
      neighbours.insert(std::get<3>(door->first));
    if (neighbours.empty()) continue;
    const PooledSigns signs(calls, host, PairOf(link.caller(), link.callee()), &link);
    for (const ServiceId neighbour : neighbours) {
      const Door door = door_into(neighbour);
      if (NothingBehind(calls, signs, link, neighbour)) {
        blind[door] = before.contains(door);
      } else {
        open.insert(door);
      }
    }
  }
  // A step may have several links to one callee, and they share their doors.
  for (const Door& door : open) blind.erase(door);
  return blind;
}

void ShutDoors::Brief(const Survey& survey, const Catalog& catalog, HostId host, pb::Briefing& briefing) {
  const HostView& view = survey.host(host);
  Host& kept = hosts_[host];
  if (view.summarized >= kept.expires || view.pooled_in.size() != kept.pools) {
    kept = {view.summarized + TimeToKeepAnswers(view), view.pooled_in.size(),
            Search(PooledCalls(survey, catalog, view.summarized), host, kept.blind)};
  }
  for (const auto& [door, twice] : kept.blind) {
    if (!twice) continue;
    pb::Briefing::ShutDoor& shut = *briefing.add_shut_doors();
    shut.set_caller(std::get<0>(door));
    shut.set_after(std::get<1>(door));
    shut.set_callee(std::get<2>(door));
    shut.set_neighbour(std::get<3>(door));
  }
}

}  // namespace ripplemap
