#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "roles/controller/simulation/world.h"
#include "roles/controller/testing/fakes.h"
#include "roles/etcd/member/helm.h"

namespace ripplemap::controller::simulation {

// The real Helm on each of the first machines, over a model of etcd: a generation serves through the members
// that reach one which reaches most of its seats.
class EtcdModel {
 public:
  EtcdModel(World& world, size_t members);

  void Start(size_t member);
  void Stop(size_t member);
  void KillEtcd(size_t member) { members_[member].cluster.reset(); }
  void Step(size_t member);
  // From now on each etcd takes about that long to start, and stalls for some seconds of each minute.
  void Starve(Micros start_time) { start_time_ = start_time; }

  struct Access {
    size_t member = 0;
    std::shared_ptr<FakeEtcd> keys;
  };
  // What a controller on that machine finds, if any member serves it.
  std::optional<Access> Find(size_t machine) const;
  // Gives that controller a copy which goes on serving it, as a resumed snapshot or an earlier generation
  // may.
  void Haunt(size_t machine);
  void EndHauntings() { ghosts_.clear(); }

  // Whether all that are up serve, and in one generation.
  bool IsWhole() const;

 private:
  struct Cluster {
    std::shared_ptr<FakeEtcd> keys = std::make_shared<FakeEtcd>();
    std::map<size_t, uint64_t> seats;  // by member: 0 for a founding one
  };
  struct Member {
    std::optional<Helm> helm;
    uint64_t run = 0;
    std::shared_ptr<Cluster> cluster;  // null while its etcd doesn't run
    uint64_t seat = 0;
    Micros ready_at = 0;
  };

  bool Sits(size_t member, const Cluster& cluster) const;
  bool Works(size_t member, const Cluster& cluster) const;
  std::optional<size_t> LeaderOf(const Cluster& cluster) const;
  bool Serves(size_t member) const;
  Sighting Sight(size_t from, size_t member) const;

  World& world_;
  std::vector<Member> members_;
  Micros start_time_ = 0;
  std::map<std::pair<uint64_t, uint64_t>, std::shared_ptr<Cluster>> generations_;
  std::map<size_t, std::shared_ptr<FakeEtcd>> ghosts_;
};

}  // namespace ripplemap::controller::simulation
