#include "roles/collector/testing/test_site.h"

#include "plumbing/base/endpoint.h"
#include "plumbing/rpc/rpc.h"

namespace ripplemap {
namespace {

// A crashed collector refuses at once, so no passing test waits this long, and a slow machine fails none.
constexpr Micros kPatience = 2 * kMinute;

}  // namespace

bool Eventually(const std::function<bool()>& condition) {
  const Micros deadline = SystemClock().Steady() + kPatience;
  while (!condition()) {
    if (SystemClock().Steady() > deadline) return false;
    SleepFor(10 * kMillisecond);
  }
  return true;
}

TestSite::TestSite(const Authority& authority, size_t collectors, const std::string& site)
    : TestSite(authority, std::vector(collectors, NodePlace{.machine = "machine", .kernel = "kernel"}),
               site) {}

TestSite::TestSite(const Authority& authority, const std::vector<NodePlace>& places, const std::string& site)
    : authority_(authority) {
  for (const uint16_t port : FreePorts(places.size())) {
    const std::string name = fmt::format("{}-{}", site, members_.size());
    pb::Peer& peer = members_.emplace_back().peer;
    members_.back().place = places[members_.size() - 1];
    peer.set_machine(members_.back().place.machine);
    peer.set_name(name);
    peer.set_site(site);
    peer.set_address(Endpoint{"127.0.0.1", port}.ToString());
  }
  for (size_t position = 0; position < size(); ++position) Start(position);
}

void TestSite::Describe(pb::Config& config) const {
  for (const Member& member : members_) *config.add_collectors() = member.peer;
}

CollectorSet TestSite::Dial(const Identity& caller) const {
  const Credentials credentials = authority_.Issue(caller);
  CollectorSet links;
  std::vector<std::string> names;
  for (const Member& member : members_) names.push_back(member.peer.name());
  for (const Member& member : members_) {
    const pb::Peer& peer = member.peer;
    const auto dial = [peer, credentials] {
      return ripplemap::Dial(peer.address(), {Role::kCollector, peer.name()}, credentials, kPatience);
    };
    links.push_back({.name = peer.name(),
                     .channel = dial(),
                     .machine = peer.machine(),
                     .patience = kPatience,
                     .badge = SiteBadge(peer.site(), names),
                     .dial = dial});
  }
  return links;
}

void TestSite::Crash(size_t position) {
  members_[position].disk.PowerOff();
  members_[position].collector.reset();
  members_[position].disk.PowerOn();
}

void TestSite::Start(size_t position, const std::function<void(Collector::Options&)>& adjust) {
  Member& member = members_[position];
  const Identity identity = {Role::kCollector, member.peer.name()};
  Collector::Options options{.name = identity.name,
                             .listen = member.peer.address(),
                             .place = member.place,
                             .peers = Dial(identity),
                             .restore_after = kSecond};
  options.peers.erase(options.peers.begin() + position);
  adjust(options);
  member.metrics = std::make_unique<Metrics>();
  member.collector = std::make_unique<Collector>(options, authority_.Issue(identity), member.disk,
                                                 member.clock, *member.metrics);
}

}  // namespace ripplemap
