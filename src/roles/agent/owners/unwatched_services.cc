#include "roles/agent/owners/unwatched_services.h"

#include "plumbing/base/error.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/links.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

[[noreturn]] void Doubt(const Address& address, uint32_t port) {
  throw Error(
      "the service at {} port {} runs in a virtual machine or a container that the agent can't watch; list "
      "that in the catalog as a host of its own",
      address.ToString(), port);
}

// An answer at a shared address may be another host's, and a guest link may lead to other hosts too.
void CheckPublishedPorts(const Programs& programs, const pb::HostPlan& plan, Micros now) {
  const BpfMap<Listener, uint64_t> answers(programs.object(), "guest_answers");
  for (const pb::InstancePlan& instance : plan.instances()) {
    PlanSockets own;
    for (const pb::InstancePlan::Socket& socket : instance.listeners()) {
      if (!socket.shared()) *own.Add() = socket;
    }
    for (const ListenerRecord& socket : ReadSockets(own)) {
      const std::optional<uint64_t> last_ns = answers.Find(ToWire(socket));
      if (last_ns && static_cast<Micros>(*last_ns / kNanosPerMicro) > now - kGuestAnswerMemory)
        Doubt(socket.address, socket.port);
    }
  }
}

// A container that has merely gone raises no doubt.
void CheckContainerAddresses(const Programs& programs, const std::set<int>& ways_to_containers,
                             const pb::HostPlan& plan) {
  const BpfMap<uint32_t, bool> guest_links(programs.object(), "guest_links");
  // On macvlan or ipvlan, its packets leave by the host's interface as if they were the host's own.
  const BpfMap<WireAddress, bool> other_addresses(programs.object(), "other_addresses");
  const bool has_guests = HasUnwatchedGuests(programs);
  for (const pb::InstancePlan& instance : plan.instances()) {
    for (const pb::InstancePlan::Socket& socket : instance.listeners()) {
      if (!socket.container()) continue;
      const Address address = ReadAddress(socket.address());
      const bool has_sent = other_addresses.Find(ToWire(address)).has_value();
      if (!has_sent && !has_guests) continue;
      const int way = DirectWayTo(address);
      if (way == kLoopbackIndex || (!has_sent && !guest_links.Find(way))) continue;
      // A transparent proxy sends from the addresses of watched containers too.
      if (!ways_to_containers.contains(way)) Doubt(address, socket.port());
    }
  }
}

}  // namespace

// A guest on macvlan or ipvlan has no interface here, and shows only by sending from an address that is not
// the host's.
bool HasUnwatchedGuests(const Programs& programs) {
  return !BpfMap<uint32_t, bool>(programs.object(), "guest_links").Keys(1).empty() ||
         !BpfMap<WireAddress, bool>(programs.object(), "other_addresses").Keys(1).empty();
}

void CheckServicesAreWatched(const Programs& programs, const std::set<int>& ways_to_containers,
                             const pb::HostPlan& plan, Micros now) {
  CheckPublishedPorts(programs, plan, now);
  CheckContainerAddresses(programs, ways_to_containers, plan);
}

}  // namespace ripplemap
