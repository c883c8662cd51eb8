// The servers' pods. Servers are numbered from 1.
#pragma once

#include <set>

#include "roles/chart/release.h"

namespace ripplemap::chart {

struct Size {
  size_t servers = 0;
  size_t controllers = 0;  // the first servers have one
  friend bool operator==(const Size&, const Size&) = default;
};

// What the servers' data depends on. A collector that is given another site sets its records aside, and
// the map and the budgets go by names that begin with the cluster's.
struct Layout : Size {
  std::string site;
  std::optional<std::string> cluster_name;  // nothing if it is unknown
};

std::string ServerName(size_t server);
std::string PodName(size_t server);

struct ServerPod {
  std::string uid;
  std::string node;
  std::string address;
  std::string digest;  // of the values from which it was made. Empty once its Secrets have changed
  Micros created = 0;
  bool ending = false;
  // Another server may stop. A pod that is not ready may well be serving, and have some record's only copy.
  bool ready = false;
  std::set<std::string> running;  // its roles
  std::set<std::string> stopped;
  std::set<std::string> unready;
  Size known;  // the cluster's when the pod was made. 0.4.0's chart didn't note it

  bool Has(const std::string& role) const { return running.contains(role) || stopped.contains(role); }
};
using ServerPods = std::map<size_t, ServerPod>;

ServerPods ListServers(Release& release);
// Deletes its StatefulSet and its Service, but not its volume.
void DeleteServer(Release& release, size_t server);
// Has the next roll replace the server pods that there are now.
void OutdateServers(Release& release);

// Follows the servers. A pod's status outlives its node by most of a minute, so it counts only while the node
// is seen to renew its lease.
class ServerWatch {
 public:
  explicit ServerWatch(Release& release) : release_(release) {}

  void Look();
  const ServerPods& pods() const { return pods_; }
  // Null unless the server's pod is known to be there, and to stay.
  const ServerPod* Present(size_t server) const;
  bool IsHealthy(size_t server) const;
  // Whether it has a pod that may yet be running.
  bool Lingers(size_t server) const;

 private:
  struct Lease {
    std::string renewed;
    Micros since = 0;  // when that was first read
    bool seen_to_change = false;
  };
  const Lease* RecentLease(size_t server) const;

  Release& release_;
  ServerPods pods_;
  std::map<std::string, Lease> leases_;  // by node
};

}  // namespace ripplemap::chart
