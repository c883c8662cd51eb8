#include "roles/controller/simulation/etcd_model.h"

#include <algorithm>

namespace ripplemap::controller::simulation {

EtcdModel::EtcdModel(World& world, size_t members) : world_(world), members_(members) {
  for (size_t member = 0; member < members; ++member) Start(member);
}

void EtcdModel::Start(size_t member) {
  std::map<std::string, std::string> urls;
  for (size_t i = 0; i < members_.size(); ++i) urls[std::to_string(i)] = "url";
  members_[member].run = world_.Draw();
  members_[member].helm.emplace(urls, std::to_string(member), members_[member].run);
}

void EtcdModel::Stop(size_t member) {
  members_[member].helm.reset();
  KillEtcd(member);
}

bool EtcdModel::Sits(size_t member, const Cluster& cluster) const {
  const auto seat = cluster.seats.find(member);
  return members_[member].cluster.get() == &cluster && seat != cluster.seats.end() &&
         seat->second == members_[member].seat;
}

bool EtcdModel::Works(size_t member, const Cluster& cluster) const {
  constexpr Micros kStall = 8 * kSecond;
  const Micros now = world_.clock.Steady();
  return Sits(member, cluster) && now >= members_[member].ready_at &&
         (start_time_ == 0 || now % kMinute >= kStall);
}

std::optional<size_t> EtcdModel::LeaderOf(const Cluster& cluster) const {
  for (size_t leader = 0; leader < members_.size(); ++leader) {
    const auto votes = [&](const auto& seat) {
      return Works(seat.first, cluster) && world_.Reaches(leader, seat.first);
    };
    if (Works(leader, cluster) && std::ranges::count_if(cluster.seats, votes) * 2 > std::ssize(cluster.seats))
      return leader;
  }
  return std::nullopt;
}

bool EtcdModel::Serves(size_t member) const {
  const Cluster* cluster = members_[member].cluster.get();
  const std::optional<size_t> leader =
      cluster != nullptr && Works(member, *cluster) ? LeaderOf(*cluster) : std::nullopt;
  return leader && world_.Reaches(member, *leader);
}

Sighting EtcdModel::Sight(size_t from, size_t member) const {
  const Member& seen = members_[member];
  if (!seen.helm || !world_.Reaches(from, member)) return {};
  pb::SupervisorState state;
  state.set_run(seen.run);
  *state.mutable_generation() = seen.helm->generation();
  state.set_running(seen.cluster != nullptr);
  state.set_leads(seen.cluster && LeaderOf(*seen.cluster) == member);
  return {.state = std::move(state), .serves = Serves(member)};
}

void EtcdModel::Step(size_t member) {
  Member& own = members_[member];
  if (!own.helm) return;
  if (own.cluster && !Sits(member, *own.cluster)) KillEtcd(member);  // a removed member ends by itself
  Sightings sightings;
  for (size_t other = 0; other < members_.size(); ++other) {
    const bool unheard = other != member && world_.rough && world_.OneIn(50);
    sightings[std::to_string(other)] = unheard ? Sighting() : Sight(member, other);
  }
  const Helm::Order order = own.helm->Decide(sightings, world_.clock.Steady());
  if (order.kind != Helm::Order::kCarryOn && start_time_ > 0)
    own.ready_at = world_.clock.Steady() + start_time_ - static_cast<Micros>(world_.Pick(start_time_ / 4));
  if (order.kind == Helm::Order::kFound) {
    const std::pair name(own.helm->generation().number(), own.helm->generation().founder());
    if (world_.bug == Bug::kEtcdIsFoundedOnlyOnce && !generations_.empty() && !generations_.contains(name))
      return;
    std::shared_ptr<Cluster>& cluster = generations_[name];
    if (!cluster) {
      cluster = std::make_shared<Cluster>();
      for (size_t i = 0; i < members_.size(); ++i) cluster->seats[i] = 0;
    }
    own.cluster = cluster;
    own.seat = 0;
  } else if (order.kind == Helm::Order::kJoin) {
    KillEtcd(member);
    const size_t host = std::stoul(order.member);
    const std::shared_ptr<Cluster> cluster = members_[host].cluster;
    if (!Serves(host)) return;
    cluster->seats.erase(member);
    if (!Serves(host) || (world_.rough && world_.OneIn(10))) return;
    own.seat = cluster->seats[member] = world_.Draw();
    if (!world_.rough || !world_.OneIn(10)) own.cluster = cluster;
  }
}

std::optional<EtcdModel::Access> EtcdModel::Find(size_t machine) const {
  if (const auto ghost = ghosts_.find(machine); ghost != ghosts_.end()) return Access{machine, ghost->second};
  for (size_t i = 0; i < members_.size(); ++i) {
    const size_t member = (machine + i) % members_.size();
    if (world_.Reaches(machine, member) && Serves(member))
      return Access{member, members_[member].cluster->keys};
  }
  return std::nullopt;
}

void EtcdModel::Haunt(size_t machine) {
  const std::optional<Access> access = Find(machine);
  if (!access) return;
  const auto ghost = std::make_shared<FakeEtcd>();
  ghost->Restore(access->keys->contents());
  ghosts_[machine] = ghost;
}

bool EtcdModel::IsWhole() const {
  std::set<const Cluster*> clusters;
  for (size_t member = 0; member < members_.size(); ++member) {
    if (!world_.up[member]) continue;
    if (!Serves(member)) return false;
    clusters.insert(members_[member].cluster.get());
  }
  return clusters.size() == 1;
}

}  // namespace ripplemap::controller::simulation
