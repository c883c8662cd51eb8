#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "formats/records/batch.h"
#include "proto/plan.pb.h"
#include "roles/agent/kernel/bpf_map.h"
#include "roles/agent/owners/inspector.h"
#include "roles/agent/owners/names.h"
#include "roles/agent/owners/process_tree.h"
#include "roles/agent/owners/translations.h"

struct ring_buffer;

namespace ripplemap {

// Turns the IDs that OwnerOfSender() gives in the kernel into owners. Many IDs may have one owner. Ask as
// late as you can, at a span's seal: a process's owner gets clearer while it runs.
//
// Equal records are the same object, which lasts until the next Poll(). Not thread-safe.
class Owners {
 public:
  // `programs` must be loaded. Both must outlive this. Throws Error.
  Owners(const bpf_object* programs, const Translations& translations);
  Owners(const Owners&) = delete;
  Owners& operator=(const Owners&) = delete;

  // Learns of new senders. Call it every few milliseconds, so that it sees them before they end.
  void Poll();
  // Tells which UDP ports are services'.
  void SetPlan(const pb::HostPlan& plan);

  // Null if the owner is unknown.
  const OwnerRecord* Caller(uint32_t id);
  // Who takes the requests for a socket. If several owners do, the record has all their listeners.
  const OwnerRecord* Server(const Address& address, uint16_t port, bool udp);
  // Whether the address is the host's own, by an interface or a route, and not a container's.
  bool IsHosts(const Address& address) const;
  bool IsAgent(uint32_t id) const;
  // Gives IDs to the host's calls that have none, because they have been idle since before the agent. It
  // looks among the processes that have sent anything else.
  void Attribute(OpenConnections& open);
  // Gives those IDs to the messages that are pushed to such a connection. Call it for every event, since they
  // also show which redirects are in use.
  void Attribute(Event& event);

 private:
  struct Entry {
    Sender sender{};
    ProcessTree::Handle process;
    Place place;
    Micros last_asked = 0;
    Micros resolved_at = 0;
    const OwnerRecord* owner = nullptr;
  };

  struct Container {
    std::set<Address> addresses;
    std::set<uint32_t> links;
  };

  void Add(const Sighting& sighting);
  void Resolve(Entry& entry, Micros now);
  Listeners QuietNames(const Entry& entry, const Listeners& names) const;
  std::vector<ListenerRecord> WithoutQuiet(std::vector<ListenerRecord> listeners,
                                           const Listeners& quiet) const;
  void NoteUseOfName(const Event& event);
  void ResolveAllIfOlderThan(Micros age);
  void Forget(Micros now);
  std::vector<ListenerRecord> AsNamedOnHost(const Listeners& listeners, const Sender& sender) const;
  bool Takes(const OwnerRecord& owner, const ListenerRecord& socket) const;

  const Translations& translations_;
  Inspector inspector_;
  ProcessTree tree_;
  BpfMap<WireAddress, bool> local_addresses_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> sightings_;
  absl::flat_hash_map<uint32_t, Entry> entries_;
  std::set<OwnerRecord> records_;
  std::set<const OwnerRecord*> servers_;                       // the owners that had listeners lately
  std::map<ListenerRecord, const OwnerRecord*> server_cache_;  // both since the last ResolveAllIfOlderThan()
  std::map<uint64_t, Container> containers_;                   // by network
  std::set<uint16_t> udp_ports_;
  absl::flat_hash_map<ListenerRecord, Micros> names_used_at_;  // of those that the host redirects
  std::map<Endpoints, uint32_t> idle_calls_;
  Micros resolved_at_ = 0;
  Micros pruned_at_ = 0;
};

}  // namespace ripplemap
