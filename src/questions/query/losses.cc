#include "questions/query/losses.h"

#include <algorithm>

#include "questions/query/caller_sums.h"

namespace ripplemap::query {
namespace {

// Only rings of calls need more than one.
constexpr int kMostPasses = 4;

bool MayFail(const Call& step) { return !step.no_delay && !step.optional; }
bool Waits(const Call& step) { return (step.waits() || step.traced) && !step.optional; }

// Whether traffic comes in whose caller may be any of some services, or that may be no call.
bool HasCallsInDoubt(const Graph& graph, ServiceId id) {
  return std::ranges::any_of(graph.UnexplainedInto(id), [](const Channel* channel) {
    return !channel->IsKnownCall() && !channel->IsFromNoService() && !channel->rate.stopped();
  });
}

// Users' requests are divided among a service's calls as all of its requests are. Those that come by two
// paths count twice, up to all that its entry points get, and all that it may get itself. Its best guess is
// no such limit, since that may count only new connections.
std::vector<Interval> EstimateUsers(const Graph& graph, const CallerSums& sums) {
  std::vector<Interval> users(graph.size(), Interval::Exactly(0));
  ServiceSet in_doubt(graph.size());  // no user is known to reach these, but any may
  bool moved = true;
  for (int pass = 0; pass < kMostPasses && std::exchange(moved, false); ++pass) {
    for (const ServiceId id : sums.callers_first) {
      Interval by_calls = graph.IsEntryPoint(id) ? graph.UsersRequestsTo(id) : Interval::Exactly(0);
      Interval by_leaps = Interval::Exactly(0);  // these pass over calls that are counted
      bool behind_doubt = false;
      for (const Call& step : graph.StepsInto(id)) {
        if (!MayFail(step)) continue;
        const Interval part = users[step.other] * step.rates.share;
        step.leap ? by_leaps = Max(by_leaps, part) : by_calls += part;
        behind_doubt |= in_doubt[step.other];
      }
      const double own = graph.RangeOfRequestsTo(id).high;
      Interval now =
          Min(Min(Max(by_calls, by_leaps), sums.of_service[id].users_per_s), Interval::Exactly(own));
      in_doubt[id] = now.high == 0 && (behind_doubt || HasCallsInDoubt(graph, id));
      if (in_doubt[id]) now.high = own;
      moved |= std::exchange(users[id], now) != now;
    }
  }
  return users;
}

// The hosts, and after them the sites.
struct Places {
  explicit Places(const Graph& graph)
      : places(graph.catalog().host_count()), site_of(places.size(), kNoHost) {
    absl::flat_hash_map<std::string_view, uint32_t> sites;
    for (HostId id = 0; id < site_of.size(); ++id) {
      const pb::Catalog::Host& host = graph.catalog().host(id);
      if (host.retired()) continue;
      places[id] = {.name = host.name(), .id = id, .hosts = 1};
      if (host.site().empty()) continue;
      const auto [site, added] = sites.try_emplace(host.site(), places.size());
      if (added) places.push_back({.name = host.site()});
      ++places[site_of[id] = site->second].hosts;
    }
  }

  bool has_several_sites() const { return places.size() > site_of.size() + 1; }

  // Each place at which it runs, with the share of its instances there.
  absl::InlinedVector<std::pair<uint32_t, double>, 8> Of(std::span<const HostId> hosts) const {
    absl::InlinedVector<std::pair<uint32_t, double>, 8> shares;
    for (const HostId host : hosts) shares.emplace_back(host, 1);
    for (const HostId host : hosts) {
      if (site_of[host] == kNoHost) continue;
      const auto site = std::ranges::find(shares.begin() + std::ssize(hosts), shares.end(), site_of[host],
                                          &std::pair<uint32_t, double>::first);
      ++(site == shares.end() ? shares.emplace_back(site_of[host], 0) : *site).second;
    }
    for (auto& [place, share] : shares) share /= static_cast<double>(hosts.size());
    return shares;
  }

  std::vector<Loss> places;
  std::vector<uint32_t> site_of;  // by host
};

void SetCounts(const CallerSum& hit, const CallerSum& waiting, uint32_t down, Loss& loss) {
  loss.hit = hit.services - down;
  loss.waiting = waiting.services - down;
  loss.entry_points = hit.entry_points;
}

bool IsNeeded(const Loss& service) {
  return service.hit + service.entry_points > 0 || service.users_per_s.high > 0;
}

}  // namespace

bool IsWorse(const Loss& a, const Loss& b) {
  const auto weight = [](const Loss& loss) {
    return std::tuple(loss.hit + loss.waiting + 2 * loss.down.size(), loss.hit, loss.users_per_s.low,
                      loss.weakened);
  };
  return std::pair(weight(b), a.name) < std::pair(weight(a), b.name);
}

Losses::Losses(const Graph& graph) : services(graph.size()) {
  Places all(graph);
  std::vector<std::vector<ServiceId>> down(all.places.size());
  ServiceSet in_one_site(graph.size());
  for (const ServiceId id : graph.services()) {
    Loss& service = services[id] = {.id = id, .hosts = static_cast<uint32_t>(graph.HostsOf(id).size())};
    if (!graph.IsRetired(id)) service.name = graph.name(id);
    for (const auto& [place, share] : all.Of(graph.HostsOf(id))) {
      const bool is_site = place >= all.site_of.size();
      service.sites += is_site;
      all.places[place].weakened += share < 1;
      if (share == 1) down[place].push_back(id);
      if (share == 1 && is_site) in_one_site[id] = all.has_several_sites();
    }
  }
  const CallerSums hit = SumCallers(graph, MayFail, down);
  const CallerSums waiting = SumCallers(graph, Waits, down);
  const std::vector<Interval> users = EstimateUsers(graph, hit);
  for (const ServiceId id : graph.services()) {
    Loss& service = services[id];
    SetCounts(hit.of_service[id], waiting.of_service[id], 1, service);
    service.users_per_s = users[id];
    if (IsNeeded(service)) service.single_point = service.hosts == 1 ? "host" : in_one_site[id] ? "site" : "";
  }
  for (size_t place = 0; place < all.places.size(); ++place) {
    Loss& loss = all.places[place];
    if (loss.name.empty()) continue;
    const bool is_site = place >= all.site_of.size();
    SetCounts(hit.of_set[place], waiting.of_set[place], down[place].size(), loss);
    loss.down = std::move(down[place]);
    std::ranges::sort(loss.down, IsWorse, [this](ServiceId id) -> const Loss& { return services[id]; });
    for (const ServiceId id : loss.down) {
      const Interval most = Max(hit.of_set[place].users_per_s, Max(loss.users_per_s, users[id]));
      loss.users_per_s = Min(loss.users_per_s + users[id], most);
      if (IsNeeded(services[id]))
        loss.single_point = !is_site ? "host" : all.has_several_sites() ? "site" : "";
    }
    (is_site ? sites : hosts).push_back(std::move(loss));
  }
}

}  // namespace ripplemap::query
