#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "engine/catalog/traces.h"
#include "formats/records/batch.h"
#include "proto/plan.pb.h"
#include "roles/agent/kernel/bpf_map.h"
#include "roles/agent/owners/inspector.h"
#include "roles/agent/owners/lessees.h"
#include "roles/agent/owners/names.h"
#include "roles/agent/owners/process_tree.h"
#include "roles/agent/owners/sweep.h"
#include "roles/agent/owners/tenants.h"
#include "roles/agent/owners/translations.h"

struct ring_buffer;

namespace ripplemap {

// Turns the IDs that OwnerOfSender() gives in the kernel into owners. Many IDs may have one owner. Ask as
// late as you can, at a span's seal: a process's owner gets clearer while it runs.
//
// A sweep also gives IDs to the servers that have sent nothing. Their command lines are unknown, so none of
// them becomes a socket's tenant or a stranger there. They are listed, and they count as a socket's second
// workload.
//
// A socket in a pod's network is that pod's, though another pod's process may have opened it there, as
// Istio's ztunnel does. Such a visitor's sockets have no owner until a process that lives in the network is
// known.
//
// Equal records are the same object, which lasts until the next Poll(). Not thread-safe.
class Owners {
 public:
  // `programs` must be loaded. Both must outlive this. Throws Error.
  Owners(const bpf_object* programs, const Translations& translations, Tenants tenants = Tenants());
  Owners(const Owners&) = delete;
  Owners& operator=(const Owners&) = delete;

  // Learns of new senders. Call it every few milliseconds, so that it sees them before they end.
  void Poll();
  // Takes the plan as it came.
  void SetLeases(const pb::HostPlan& plan);
  // That plan, as in Lessees. It is the one for all other uses.
  pb::HostPlan Placed() const { return lessees_.Placed(); }
  // Tells which UDP ports are services'. Call it after Translations::SetPlan(), whose plan it reads too.
  void SetPlan(const pb::HostPlan& plan);

  // Takes the holds out of a plan for each instance whose socket a stranger has, or whose tenant is not
  // running, since the next to answer there may be a stranger. So too if two workloads have its socket. A
  // bare port loses its UDP half while the tenant has only the other.
  void Restrict(pb::HostPlan& plan) const;
  // Whether that, or Placed(), has changed since the last call.
  bool TakeChange() { return std::exchange(changed_, false); }
  // Adds the strangers and the tenants' commands.
  void Report(pb::AgentHealth& health) const;
  // Throws Error.
  void SaveTenants() { tenants_.Save(); }
  // For a span's seal: the servers, though they may be idle, and those that have used Unix sockets since the
  // last call.
  std::vector<OwnerRecord> TakeOthers();
  // What else an exemption may know each owner by. The keys have only names.
  std::map<OwnerRecord, Traces> TracesByOwner() const;

  struct Process {
    uint32_t id = 0;   // its oldest, so that it lasts
    uint32_t key = 0;  // of its owner, as in RouteKeys
    ProcessId process{};
  };
  // Each running process whose owner is known, once. The agent's own is left out.
  std::vector<Process> Processes() const;

  // Null if the owner is unknown.
  const OwnerRecord* Caller(uint32_t id);
  // Who takes the requests for a socket. If several owners do, the record has all their listeners.
  const OwnerRecord* Server(const Address& address, uint16_t port, bool udp);
  // Whether the address is the host's own, by an interface or a route, and not a container's.
  bool IsHosts(const Address& address) const;
  bool IsAgent(uint32_t id) const;
  // Gives IDs to the host's calls that have none, because they have been idle since before the agent. It
  // looks among the processes that it knows, and has the others found for the next call. Takes out the socket
  // pairs of which one program has both ends.
  void Attribute(OpenConnections& open);
  // Gives those IDs to the messages that are pushed to such a connection.
  void Attribute(Event& event);

 private:
  static constexpr Micros kFresh = kSecond / 2;  // how long an owner that was worked out is taken as it is

  struct Entry {
    uint32_t id = 0;
    Sender sender{};
    ProcessTree::Handle process;
    Place place;
    bool visits = false;
    std::string command;                // its own, which may be a helper's
    std::string program;                // its owner's, if that serves or is its unit's main process
    std::set<uint16_t> idle_udp_ports;  // its owner's
    Micros last_asked = 0;
    Micros resolved_at = 0;
    const OwnerRecord* owner = nullptr;
    ProcessTree::Handle server;                        // the process whose listeners the owner has
    std::optional<std::pair<bool, std::string>> runs;  // what `workload` was made of
    Workload workload;
    std::vector<Tenants::Standing> standings;
  };

  // The sockets that two workloads have at once, with the names of both.
  using Rivals = std::map<ListenerRecord, std::string>;

  using ServicePort = std::pair<ServiceId, uint16_t>;

  struct Container {
    std::set<Address> addresses;
    std::set<uint32_t> links;
    Place resident;  // of its oldest known process
    uint64_t resident_since_ns = UINT64_MAX;
  };

  void Add(const Sighting& sighting);
  void Resolve(Entry& entry, Micros now);
  void FollowTenants(Micros now);
  void FollowServers(Micros now);
  // Null unless two workloads have one of the instance's sockets.
  const Rivals::value_type* RivalsAt(const pb::InstancePlan& instance) const;
  void AddBoundSockets(const Entry& entry, const ProcessTree::Owner& owner, Micros now,
                       OwnerRecord& record) const;
  void TakeOutPairs(OpenConnections& open);
  void ResolveAllIfOlderThan(Micros age);
  void Forget(Micros now);
  void NameListeners(const ProcessTree::Owner& owner, const Sender& sender, OwnerRecord& record) const;
  bool Takes(const OwnerRecord& owner, const ListenerRecord& socket) const;

  const bpf_object* programs_;
  const Translations& translations_;
  Tenants tenants_;
  Lessees lessees_;
  Inspector inspector_;
  Sweep sweep_{inspector_};
  ProcessTree tree_;
  BpfMap<Tuple, bool> own_pairs_;
  BpfMap<WireAddress, bool> local_addresses_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> sightings_;
  absl::flat_hash_map<uint32_t, Entry> entries_;
  std::set<OwnerRecord> records_;
  std::set<const OwnerRecord*> servers_;                       // the owners that had listeners lately
  std::map<ListenerRecord, const OwnerRecord*> server_cache_;  // both since the last ResolveAllIfOlderThan()
  std::map<uint64_t, Container> containers_;                   // by network
  std::set<uint16_t> udp_ports_;
  // The plan's sockets at shared addresses, and when each last answered though the host lacked its address.
  std::map<ListenerRecord, Micros> shared_;
  std::set<const ProcessTree::Process*> heard_;  // the servers for which some process has sent a packet
  Rivals rivals_;
  std::string listed_;                    // the plan's services, sockets and programs
  std::set<uint32_t> at_listed_sockets_;  // the entries that have standings
  std::set<uint32_t> listening_;          // the entries whose owners have listeners
  std::set<ServiceId> present_;           // whose tenants are running
  std::map<ServiceId, std::string> strangers_;
  std::map<ServiceId, std::string> neighbours_;  // strangers that leave the service its TCP port
  std::set<ServicePort> bare_ports_;
  std::set<ServicePort> tcp_only_;  // those at which the running tenant has no UDP socket
  bool changed_ = false;
  Micros followed_at_ = 0;
  std::map<Endpoints, uint32_t> idle_calls_;
  Micros resolved_at_ = 0;
  Micros pruned_at_ = 0;
};

}  // namespace ripplemap
