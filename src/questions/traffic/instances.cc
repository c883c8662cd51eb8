#include "questions/traffic/instances.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <functional>

#include "engine/catalog/pods.h"
#include "engine/catalog/tunnels.h"
#include "formats/records/port_proxy.h"
#include "formats/records/program.h"
#include "plumbing/base/port.h"

namespace ripplemap::traffic {
namespace {

constexpr Address kEveryAddress;
// A program with more ports than this that were only briefly called opens one for each transfer.
constexpr size_t kMostBriefPorts = 16;
constexpr char kOwnCommand[] = "ripplemap";

class Finder {
 public:
  // Without `routed`, it finds workloads.
  Finder(const Catalog& known, HostId id, const Host& host, const std::set<Address>* routed)
      : known_(known), id_(id), host_(host), routed_(routed) {}

  std::vector<Instance> Find() {
    // An owner's listeners grow as it runs, so its fullest record comes first.
    std::vector<const OwnerRecord*> owners;
    for (const OwnerRecord& owner : host_.owners) {
      if (!IsFromSource(owner)) owners.push_back(&owner);
      if (IsPortProxy(owner)) proxy_listeners_.insert(owner.listeners.begin(), owner.listeners.end());
    }
    std::ranges::stable_sort(owners, std::greater(),
                             [](const OwnerRecord* owner) { return owner->listeners.size(); });
    // A proxy gets only the ports whose containers are unknown.
    std::stable_partition(owners.begin(), owners.end(),
                          [](const OwnerRecord* owner) { return !IsPortProxy(*owner); });
    for (const OwnerRecord* owner : owners) NotePassing(SocketsOf(*owner));
    FindTransferPorts();
    for (const OwnerRecord* owner : owners) AddServer(*owner);
    for (const OwnerRecord& owner : host_.callers) {
      if (!IsFromSource(owner)) AddWorker(owner);
    }
    for (const Destination& socket : host_.served) AddUnowned(socket);
    for (Instance& instance : instances_) DropNeedlessAddresses(instance);
    return std::move(instances_);
  }

 private:
  bool IsFromSource(const OwnerRecord& owner) const {
    const pb::SourceHost* node = known_.NodeOf(id_);
    return (!owner.pod.empty() && node != nullptr && node->kubernetes()) ||
           std::ranges::any_of(known_.InstancesOn(id_),
                               [&](const auto& lease) { return IsInstance(lease->data, owner); });
  }

  // A unit that runs different programs, as cron's does, names none of them.
  pb::Catalog::Program ProgramOf(const OwnerRecord& owner) const {
    const auto differs = [&](const OwnerRecord& other) {
      return other.unit == owner.unit && other.command != owner.command;
    };
    pb::Catalog::Program program = LastingNameOf(owner);
    if (!program.unit().empty() && std::ranges::any_of(host_.owners, differs)) {
      program.clear_unit();
      program.set_command(owner.command);
    }
    return program;
  }

  bool IsOnHost(const Address& address) const {
    return address.IsLoopback() || known_.FindHost(address) == id_;
  }

  bool WasCalled(const Destination& socket) const {
    if (socket.address != kEveryAddress) return host_.served.contains(socket);
    return std::ranges::any_of(
        host_.served, [&](const Destination& to) { return to.port == socket.port && to.udp == socket.udp; });
  }

  ServiceId ServiceAt(const Destination& socket) const {
    if (socket.address != kEveryAddress) return known_.FindService(id_, socket);
    for (const Address& address : known_.OwnAddresses(id_)) {
      const ServiceId service = known_.FindService(id_, {address, socket.port, socket.udp});
      if (service != kNoService) return service;
    }
    return kNoService;
  }

  bool IsListed(const Destination& socket) const {
    return ServiceAt(socket) != kNoService ||
           (socket.address != kEveryAddress && IsPodAddress(known_, socket.address, id_));
  }

  // The catalog lacks some of the host's addresses, such as its bridge's.
  bool IsAtHost(const Destination& socket) const {
    return socket.address == kEveryAddress || IsOnHost(socket.address) ||
           (host_.served.contains(socket) && !host_.guests.contains(socket.address));
  }

  // The owner's listeners, and those of the proxies that publish them.
  std::set<Destination> SocketsOf(const OwnerRecord& owner) const {
    std::set<Destination> sockets;
    for (const ListenerRecord& listener : owner.listeners) {
      const auto proxied = host_.proxied.find({owner.container, listener});
      if (proxied != host_.proxied.end()) sockets.insert(proxied->second.begin(), proxied->second.end());
      // NAT shows a published port only at the addresses that were dialed.
      const Destination everywhere = {kEveryAddress, listener.port, listener.udp};
      sockets.insert(proxy_listeners_.contains(everywhere) && IsAtHost(listener) ? everywhere : listener);
    }
    return sockets;
  }

  // A container's own address goes to another at its next start, so a published port is the better name.
  void NotePassing(const std::set<Destination>& sockets) {
    const auto is_published = [&](const Destination& socket) {
      return IsAtHost(socket) && WasCalled(socket);
    };
    if (routed_ == nullptr || std::ranges::none_of(sockets, is_published)) return;
    for (const Destination& socket : sockets) {
      if (!IsAtHost(socket) && !routed_->contains(socket.address)) passing_.insert(socket);
    }
  }

  bool IsBrief(uint16_t port) const {
    const auto called = host_.spans_called.find(port);
    const size_t spans = called == host_.spans_called.end() ? 0 : called->second.count;
    return spans < host_.spans.count && spans <= std::max<size_t>(host_.spans.count / 4, 2);
  }

  // The ports whose owner is unknown count as one program's.
  void FindTransferPorts() {
    std::map<std::tuple<std::string, std::string, std::string>, std::set<uint16_t>> by_program;
    std::set<uint16_t> owned;
    for (const OwnerRecord& owner : host_.owners) {
      for (const ListenerRecord& listener : owner.listeners) {
        owned.insert(listener.port);
        if (IsBrief(listener.port) && !IsPortProxy(owner))
          by_program[{owner.unit, owner.container, owner.command}].insert(listener.port);
      }
    }
    for (const Destination& socket : host_.served) {
      if (!owned.contains(socket.port) && IsBrief(socket.port)) by_program[{}].insert(socket.port);
    }
    for (auto& [program, ports] : by_program) {
      if (ports.size() > kMostBriefPorts) transfer_ports_.merge(ports);
    }
  }

  // The listed services that the process fits, by its sockets or its program.
  std::set<ServiceId> ServicesOf(const OwnerRecord& owner) const {
    std::set<ServiceId> services;
    for (const ListenerRecord& socket : owner.listeners) {
      if (std::ranges::count(owner.taken, socket) == 0) services.insert(ServiceAt(socket));
    }
    for (const ServiceId service : known_.ServicesOn(id_)) {
      if (IsProgram(known_.service(service).program(), owner)) services.insert(service);
    }
    services.erase(kNoService);
    return services;
  }

  // A caller's idle UDP socket may be a client's, and an idle port that the kernel chose seldom takes any
  // call. Only calls show which container is behind a proxy.
  bool Serves(const OwnerRecord& owner, Destination socket) const {
    if (WasCalled(socket) || (!socket.udp && host_.callers.contains(owner))) return true;
    // A call to a published port is recorded under that, and not under the container's own socket.
    const auto is_published = [&](const Destination& other) {
      return other.udp == socket.udp && IsAtHost(other) && WasCalled(other);
    };
    if (!owner.container.empty() && !IsAtHost(socket) && std::ranges::any_of(SocketsOf(owner), is_published))
      return true;
    socket.udp &= !host_.callers.contains(owner);
    return !IsEphemeralPort(socket.port) && !IsPortProxy(owner) &&
           std::ranges::count(owner.listeners, socket) > 0;
  }

  // Returns whether the owner gets the socket.
  bool Take(const OwnerRecord& owner, const Destination& socket) {
    const auto is_same = [&](const OwnerRecord* taker) {
      return taker->unit == owner.unit && taker->container == owner.container;
    };
    std::vector<const OwnerRecord*>& takers = takers_[socket];
    const bool may_share = routed_ == nullptr && !IsPortProxy(owner) && std::ranges::none_of(takers, is_same);
    takers.push_back(&owner);
    return taken_.insert(socket).second || may_share;
  }

  void AddServer(const OwnerRecord& owner) {
    Instance instance = {.name = NameOf(ProgramOf(owner)),
                         .command = owner.command,
                         .unit = owner.unit,
                         .container = owner.container};
    bool serves = false;
    bool listed = false;
    for (const Destination& socket : SocketsOf(owner)) {
      const bool wanted = Serves(owner, socket);
      listed |= IsListed(socket);
      serves |= wanted;
      if (socket.port != 0 && wanted && !IsListed(socket) && !passing_.contains(socket) &&
          !transfer_ports_.contains(socket.port) && Take(owner, socket))
        instance.sockets.insert(socket);
    }
    if (serves || listed) {
      programs_.insert(instance.name);
      servers_.push_back(&owner);
    }
    if (instance.sockets.empty() || owner.command == kOwnCommand) return;
    // A container that is listed by its published port also listens at its own address.
    if (listed && !owner.container.empty()) return;
    // A process that fits two services has its calls proved for neither.
    if (const std::set<ServiceId> services = ServicesOf(owner); services.size() == 1 && !IsPortProxy(owner)) {
      instance.listed_as = *services.begin();
      std::erase_if(instance.sockets, [this](const Destination& socket) { return !WasCalled(socket); });
      if (instance.sockets.empty() || !known_.service(instance.listed_as).source().empty()) return;
    }
    instance.idle = !host_.callers.contains(owner) &&
                    std::ranges::none_of(instance.sockets, std::bind_front(&Finder::WasCalled, this));
    if (IsInterpreter(instance.name) || IsPortProxy(owner)) instance.name.clear();
    instances_.push_back(std::move(instance));
  }

  void AddWorker(const OwnerRecord& owner) {
    const pb::Catalog::Program program = ProgramOf(owner);
    const auto fits = [&](const OwnerRecord* server) { return IsProgram(program, *server); };
    const std::string name = NameOf(program);
    if (name.empty() || owner.command == kOwnCommand || !ServicesOf(owner).empty()) return;
    // Its entry must not fit another service's process too.
    if (IsInterpreter(program.command()) || std::ranges::any_of(servers_, fits)) return;
    if (programs_.insert(name).second)
      instances_.push_back({.name = name,
                            .command = owner.command,
                            .program = program,
                            .unit = owner.unit,
                            .container = owner.container});
  }

  // Exporters tell no owners, and an agent none of a server that never replies.
  void AddUnowned(const Destination& socket) {
    const Destination everywhere = {kEveryAddress, socket.port, socket.udp};
    if (socket.udp &&
        (!host_.delivered.contains(socket) || IsEphemeralPort(socket.port) || HasTunnelsPort(socket)))
      return;
    // A server for the host's own programs, as statsd often is, takes its datagrams on loopback.
    if (socket.port == 0 || (socket.address.IsLoopback() && !socket.udp) || !IsOnHost(socket.address)) return;
    if (transfer_ports_.contains(socket.port)) return;
    if (IsListed(socket) || taken_.contains(socket) || !taken_.insert(everywhere).second) return;
    instances_.push_back({.sockets = {IsListed(everywhere) ? socket : everywhere}});
  }

  // An address stays if it is a container's, or if another service on the host has the same port.
  void DropNeedlessAddresses(Instance& instance) const {
    std::set<Destination> sockets;
    for (Destination socket : instance.sockets) {
      const auto rival = [&](const Destination& other) {
        return other.port == socket.port && !instance.sockets.contains(other);
      };
      const bool shared = std::ranges::any_of(taken_, rival) ||
                          IsListed({kEveryAddress, socket.port, false}) ||
                          IsListed({kEveryAddress, socket.port, true});
      instance.shares_a_port |= shared;
      if (!shared && IsOnHost(socket.address)) socket.address = kEveryAddress;
      sockets.insert(socket);
    }
    instance.sockets = std::move(sockets);
  }

  const Catalog& known_;
  const HostId id_;
  const Host& host_;
  const std::set<Address>* const routed_;
  std::vector<Instance> instances_;
  std::vector<const OwnerRecord*> servers_;  // those that are drafted or listed
  std::set<Destination> taken_;
  std::map<Destination, std::vector<const OwnerRecord*>> takers_;
  std::set<Destination> passing_;
  std::set<uint16_t> transfer_ports_;
  std::set<Destination> proxy_listeners_;
  std::set<std::string> programs_;  // by name: those that are drafted or listed already
};

}  // namespace

std::string NameOf(const pb::Catalog::Program& program) {
  return program.container() + std::string(absl::StripSuffix(program.unit(), std::string(kServiceUnit))) +
         program.command();
}

std::vector<Instance> FindInstances(const Catalog& known, HostId id, const Host& host,
                                    const std::set<Address>& routed) {
  return Finder(known, id, host, &routed).Find();
}

std::vector<Instance> FindWorkloads(const Catalog& known, HostId id, const Host& host) {
  return Finder(known, id, host, nullptr).Find();
}

}  // namespace ripplemap::traffic
