#include "engine/catalog/listed.h"

#include <algorithm>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

using Listener = pb::Catalog::Listener;

constexpr Address kEveryAddress;

template <typename Index, typename Key>
uint32_t Lookup(const Index& index, const Key& key, uint32_t missing) {
  const auto found = index.find(key);
  return found == index.end() ? missing : found->second;
}

template <typename Item>
void AddOnce(std::vector<Item>& list, const Item& item) {
  if (std::ranges::find(list, item) == list.end()) list.push_back(item);
}

ServiceSocket ReadSocket(const std::string& service, const Listener& listener) {
  if (listener.port() == 0 || listener.port() > std::numeric_limits<uint16_t>::max()) {
    throw Error("service \"{}\": port: {} is not between 1 and 65535", service, listener.port());
  }
  const auto address = listener.address().empty() ? kEveryAddress : Address::Parse(listener.address());
  if (!address)
    throw Error("service \"{}\": address: \"{}\" is not an IP address", service, listener.address());
  if (listener.shared() && (*address == kEveryAddress || address->IsLoopback() || !listener.host().empty())) {
    throw Error("service \"{}\": shared port {} needs an address that other hosts can reach, and no host",
                service, listener.port());
  }
  return {.address = *address,
          .port = static_cast<uint16_t>(listener.port()),
          .protocol = listener.protocol(),
          .shared = listener.shared()};
}

void CheckProgram(const pb::Catalog::Service& service) {
  const pb::Catalog::Program& program = service.program();
  const int names = !program.unit().empty() + !program.container().empty() + !program.command().empty();
  if (names > 1) throw Error("service \"{}\": give only one of unit, container and command", service.name());
  if (names == 0 && service.port() == 0 && service.listeners().empty()) {
    throw Error("service \"{}\" has no port. Give it one, or name its unit, container or command",
                service.name());
  }
}

// systemd-resolved listens at these beside a host's DNS server. `catalog discover` gives it a bare port, and
// a name that starts so.
constexpr std::string_view kResolver = "systemd-resolve";

bool IsResolverStub(const Destination& to) {
  return to.port == 53 &&
         (to.address == Address::FromV4(0x7f000035) || to.address == Address::FromV4(0x7f000036));
}

}  // namespace

std::vector<Destination> DestinationsOf(const ServiceSocket& socket) {
  std::vector<Destination> list;
  if (socket.protocol != Listener::UDP) list.push_back({socket.address, socket.port, false});
  if (socket.protocol != Listener::TCP) list.push_back({socket.address, socket.port, true});
  return list;
}

ListedCatalog::ListedCatalog(pb::Catalog data)
    : data_(std::move(data)),
      hosts_of_(data_.services_size()),
      services_on_(data_.hosts_size()),
      addresses_of_(data_.hosts_size()),
      containers_of_(data_.hosts_size()),
      sockets_from_afar_(data_.services_size()) {
  for (HostId id = 0; id < host_count(); ++id) {
    if (!host(id).retired()) IndexHost(id);
  }
  for (ServiceId id = 0; id < service_count(); ++id) {
    if (!service(id).retired()) IndexService(id);
  }
  for (ServiceId id = 0; id < service_count(); ++id) ExpandSockets(id);
}

void ListedCatalog::IndexHost(HostId id) {
  const std::string& name = host(id).name();
  if (!host_by_name_.emplace(name, id).second) throw Error("hosts: \"{}\" is listed twice", name);
  for (const std::string& text : host(id).addresses()) {
    const auto address = Address::Parse(text);
    if (!address) throw Error("host \"{}\": addresses: \"{}\" is not an IP address", name, text);
    const HostId owner = host_by_address_.emplace(*address, id).first->second;
    if (owner != id) {
      throw Error("host \"{}\": addresses: {} also belongs to \"{}\"", name, text, host(owner).name());
    }
    AddOnce(addresses_of_[id], *address);
  }
}

void ListedCatalog::IndexService(ServiceId id) {
  const pb::Catalog::Service& entry = service(id);
  const std::string& name = entry.name();
  if (!service_by_name_.emplace(name, id).second) throw Error("services: \"{}\" is listed twice", name);
  if (entry.leased()) return;
  CheckProgram(entry);
  for (const std::string& host_name : entry.hosts()) {
    const HostId on = FindHost(host_name);
    if (on == kNoHost) throw Error("service \"{}\": hosts: there is no host \"{}\"", name, host_name);
    if (!sockets_of_.try_emplace({id, on}).second) {
      throw Error("service \"{}\": hosts: \"{}\" is listed twice", name, host_name);
    }
    hosts_of_[id].push_back(on);
    services_on_[on].push_back(id);
  }
  if (entry.port() != 0) {
    Listener listener;
    listener.set_port(entry.port());
    IndexListener(id, listener);
  }
  for (const Listener& listener : entry.listeners()) IndexListener(id, listener);
}

void ListedCatalog::IndexListener(ServiceId id, const Listener& listener) {
  const ServiceSocket socket = ReadSocket(service(id).name(), listener);
  if (socket.shared) IndexShared(id, socket);
  for (const HostId on : socket.shared ? HostsOf(id) : HostsOfListener(id, listener, socket.address)) {
    IndexSocket(id, on, socket);
  }
}

std::span<const HostId> ListedCatalog::HostsOfListener(ServiceId id, const Listener& listener,
                                                       const Address& address) const {
  const std::string& name = service(id).name();
  const std::span<const HostId> hosts = HostsOf(id);
  const HostId owner = Lookup(host_by_address_, address, kNoHost);
  if (listener.host().empty() && owner == kNoHost) {
    if (address == kEveryAddress || address.IsLoopback() || hosts.size() < 2) return hosts;
    throw Error(
        "service \"{}\": address: {} is no host's address. Name the host that has this container, or mark "
        "the "
        "address as shared",
        name, listener.address());
  }
  const std::string& host_name = listener.host().empty() ? host(owner).name() : listener.host();
  const auto on = std::ranges::find(hosts, FindHost(host_name));
  if (on == hosts.end()) {
    throw Error("service \"{}\": port {} is on \"{}\", which is not one of the service's hosts", name,
                listener.port(), host_name);
  }
  if (owner != kNoHost && owner != *on) {
    throw Error("service \"{}\": address: {} belongs to \"{}\", not to \"{}\"", name, listener.address(),
                host(owner).name(), host_name);
  }
  return {on, 1};
}

void ListedCatalog::IndexShared(ServiceId id, const ServiceSocket& socket) {
  for (const Destination& to : DestinationsOf(socket)) {
    const ServiceId user = service_by_shared_.emplace(to, id).first->second;
    if (user == id) continue;
    throw Error("service \"{}\": port: {} on {} is already used by \"{}\"", service(id).name(), to.port,
                to.address.ToString(), service(user).name());
  }
}

void ListedCatalog::IndexSocket(ServiceId id, HostId on, const ServiceSocket& socket) {
  for (const Destination& to : DestinationsOf(socket)) {
    const ServiceId user = service_by_socket_.emplace(std::pair(on, to), id).first->second;
    if (user == id) continue;
    throw Error("service \"{}\": port: {} on \"{}\" is already used by \"{}\"", service(id).name(), to.port,
                host(on).name(), service(user).name());
  }
  AddOnce(sockets_of_[{id, on}], socket);
  const Address& address = socket.address;
  if (socket.shared || address == kEveryAddress || address.IsLoopback() ||
      host_by_address_.contains(address)) {
    return;
  }
  if (!containers_.emplace(on, address).second) return;
  containers_of_[on].push_back(address);
  if (const auto [entry, added] = host_by_container_.emplace(address, on); !added) entry->second = kNoHost;
}

ListedCatalog ListedCatalog::WithRetiredHosts() const {
  ListedCatalog earlier = *this;
  for (HostId id = 0; id < host_count(); ++id) {
    for (const std::string& text : host(id).addresses()) {
      const std::optional<Address> address = Address::Parse(text);
      if (address && !IsContainers(*address)) earlier.host_by_address_.try_emplace(*address, id);
    }
  }
  return earlier;
}

ListedCatalog ListedCatalog::WithoutDisputed(const ListedCatalog& other) const {
  ListedCatalog agreed = *this;
  const auto erase_disputed = [](auto& ours, const auto& theirs) {
    absl::erase_if(
        ours, [&](const auto& entry) { return Lookup(theirs, entry.first, entry.second) != entry.second; });
  };
  erase_disputed(agreed.host_by_address_, other.host_by_address_);
  erase_disputed(agreed.host_by_container_, other.host_by_container_);
  erase_disputed(agreed.service_by_shared_, other.service_by_shared_);
  for (const auto& [instance, sockets] : sockets_of_) {
    const auto [id, on] = instance;
    for (const ServiceSocket& socket : sockets) {
      for (const Destination& to : DestinationsOf(socket)) {
        const ServiceId theirs = other.FindService(on, to);
        if (theirs != kNoService && theirs != id) agreed.disputed_.emplace(on, to);
      }
    }
    if (!service(id).has_program()) continue;
    const std::string program = service(id).program().SerializeAsString();
    for (const ServiceId rival : other.ServicesOn(on)) {
      if (rival != id && other.service(rival).program().SerializeAsString() == program)
        agreed.data_.mutable_services(static_cast<int>(id))->clear_program();
    }
  }
  return agreed;
}

HostId ListedCatalog::FindHost(const std::string& name) const { return Lookup(host_by_name_, name, kNoHost); }

ServiceId ListedCatalog::FindService(const std::string& name) const {
  return Lookup(service_by_name_, name, kNoService);
}

HostId ListedCatalog::FindHost(const Address& address) const {
  const HostId owner = Lookup(host_by_address_, address, kNoHost);
  return owner != kNoHost ? owner : Lookup(host_by_container_, address, kNoHost);
}

HostId ListedCatalog::FindHost(const Address& address, HostId seen_on) const {
  if (address.IsLoopback()) return seen_on;
  const HostId owner = FindHost(address);
  return owner == kNoHost && containers_.contains({seen_on, address}) ? seen_on : owner;
}

ServiceId ListedCatalog::FindService(HostId host, const Destination& to) const {
  if (!disputed_.empty() && disputed_.contains({host, to})) return kNoService;
  const ServiceId named = Lookup(service_by_socket_, std::pair(host, to), kNoService);
  if (named != kNoService) return named;
  if (!to.address.IsLoopback() && Lookup(host_by_address_, to.address, kNoHost) != host) return kNoService;
  const ServiceId bare =
      Lookup(service_by_socket_, std::pair(host, Destination{kEveryAddress, to.port, to.udp}), kNoService);
  return bare != kNoService && IsResolverStub(to) && !service(bare).name().starts_with(kResolver) ? kNoService
                                                                                                  : bare;
}

ListedCatalog::Server ListedCatalog::FindServer(HostId caller, const Destination& to) const {
  if (const ServiceId shared = Lookup(service_by_shared_, to, kNoService); shared != kNoService) {
    return {.host = HostsOf(shared).size() == 1 ? HostsOf(shared).front() : kNoHost, .service = shared};
  }
  const HostId on = FindHost(to.address, caller);
  return {.host = on, .service = on == kNoHost ? kNoService : FindService(on, to)};
}

std::vector<uint16_t> ListedCatalog::PortsOf(ServiceId id) const {
  std::vector<uint16_t> own;
  std::vector<uint16_t> shared;
  if (service(id).port() != 0) own.push_back(static_cast<uint16_t>(service(id).port()));
  for (const Listener& listener : service(id).listeners()) {
    AddOnce(listener.shared() ? shared : own, static_cast<uint16_t>(listener.port()));
  }
  return own.empty() ? shared : own;
}

std::vector<Address> ListedCatalog::OwnAddresses(HostId id) const {
  static const Address kLoopbacks[] = {*Address::Parse("127.0.0.1"), *Address::Parse("::1")};
  std::vector<Address> addresses = addresses_of_[id];
  for (const Address& loopback : kLoopbacks) AddOnce(addresses, loopback);
  return addresses;
}

std::vector<ServiceSocket> ListedCatalog::Expand(ServiceId id, HostId host,
                                                 std::span<const ServiceSocket> listed) const {
  std::vector<ServiceSocket> sockets;
  for (const ServiceSocket& socket : listed) {
    if (socket.address != kEveryAddress) {
      AddOnce(sockets, socket);
      continue;
    }
    for (const Address& address : OwnAddresses(host)) {
      // Another service may have named this address, for one protocol or both.
      const auto takes = [&](bool udp) {
        return socket.protocol != (udp ? Listener::TCP : Listener::UDP) &&
               FindService(host, {address, socket.port, udp}) == id;
      };
      const bool tcp = takes(false);
      const bool udp = takes(true);
      if (!tcp && !udp) continue;
      const Listener::Protocol protocol = !tcp ? Listener::UDP : udp ? Listener::BOTH : Listener::TCP;
      AddOnce(sockets, {.address = address, .port = socket.port, .protocol = protocol});
    }
  }
  return sockets;
}

bool ListedCatalog::IsReachedFromAfar(const ServiceSocket& socket) const {
  return socket.shared || FindHost(socket.address, kNoHost) != kNoHost;
}

void ListedCatalog::ExpandSockets(ServiceId id) {
  for (const HostId on : HostsOf(id)) {
    std::vector<ServiceSocket>& sockets = sockets_of_.at({id, on});
    sockets = Expand(id, on, sockets);
    for (const ServiceSocket& socket : sockets) {
      const bool listed_already = socket.shared && on != HostsOf(id).front();
      if (!listed_already && IsReachedFromAfar(socket)) sockets_from_afar_[id].push_back(socket);
    }
  }
}

std::span<const ServiceSocket> ListedCatalog::InstanceSockets(ServiceId id, HostId host) const {
  const auto found = sockets_of_.find({id, host});
  return found == sockets_of_.end() ? std::span<const ServiceSocket>() : found->second;
}

std::vector<ServiceSocket> ListedCatalog::ServerSockets(ServiceId id, HostId caller) const {
  std::vector<ServiceSocket> sockets = sockets_from_afar_[id];
  for (const ServiceSocket& socket : InstanceSockets(id, caller)) {
    if (!IsReachedFromAfar(socket)) sockets.push_back(socket);
  }
  return sockets;
}

std::vector<Address> ListedCatalog::ClientAddresses(HostId client, HostId server) const {
  std::vector<Address> addresses = client == server ? OwnAddresses(client) : addresses_of_[client];
  for (const Address& container : containers_of_[client]) {
    if (FindHost(container, server) == client) addresses.push_back(container);
  }
  return addresses;
}

}  // namespace ripplemap
