#include "roles/agent/kernel/interfaces.h"

#include <linux/rtnetlink.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <string>

#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/log.h"
#include "roles/agent/kernel/delay_line.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

// How long a pod's chain of plugins is given. Nothing announces its end, so these are guesses, which were
// fitted to nothing. The longer one is for a host on which the bandwidth plugin has been seen. If a slow
// chain fails for the shorter one, the plugin has been seen by then, and the kubelet's next try gets the
// longer one.
constexpr Micros kPluginTime = 2 * kSecond;
constexpr Micros kSlowPluginTime = 30 * kSecond;

// The bandwidth plugin makes one for a pod just before it adds its qdisc, and so does Calico.
bool IsShaper(const Link& link) { return link.kind == "ifb" && link.name.starts_with("bw"); }

// Docker runs no CNI plugins.
bool IsDockersBridge(const Link& link) {
  return link.name.starts_with("docker") || link.name.starts_with("br-");
}

Descriptor SubscribeToInterfaces() {
  Descriptor news(CheckSystem(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE),
                              "opening a netlink socket"));
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR};
  CheckSystem(bind(news.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups),
              "subscribing to interfaces");
  return news;
}

}  // namespace

Interfaces::Interfaces(const Hooks& hooks, Programs& programs, std::set<std::string> ignored)
    : hooks_(hooks),
      programs_(programs),
      container_links_(programs.object(), "container_links"),
      ignored_(std::move(ignored)),
      announcements_(SubscribeToInterfaces()) {}

Interfaces::~Interfaces() {
  try {
    Detach(hooks_, {programs_.entries().ingress.id, programs_.entries().egress.id});
  } catch (const Error& error) {
    LogWarning("can't detach from the interfaces", {{"cause", error.what()}});
  }
}

void Interfaces::Detach(const Hooks& hooks, WatcherIds watchers) {
  for (const auto& [ifindex, link] : ListLinks()) {
    if (link.name == DelayLine::kPeerName) continue;
    hooks.Detach(ifindex, Hook::kIngress, watchers.ingress);
    hooks.Detach(ifindex, Hook::kEgress, watchers.egress);
  }
}

bool Interfaces::HasNews() const {
  pollfd socket{.fd = announcements_.get(), .events = POLLIN};
  const Micros due = next_due_;
  return poll(&socket, 1, 0) > 0 || (due != 0 && due <= MonotonicNow());
}

void Interfaces::Poll() {
  bool announced = HasNews();
  while (recv(announcements_.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) announced = true;
  try {
    if (announced) Follow();
  } catch (const Error& error) {
    LogDebug("can't follow the interfaces yet", {{"cause", error.what()}});
  }
}

bool Interfaces::Refresh() {
  Follow();
  return std::exchange(missed_, false);
}

std::set<int> Interfaces::WaysToContainers() const {
  std::set<int> ways;
  std::set<int> mixed_bridges;
  for (const auto& [ifindex, link] : links_) {
    if (container_links_.Find(ifindex)) {
      ways.insert(link.master != 0 ? link.master : ifindex);
    } else {
      mixed_bridges.insert(link.master);
    }
  }
  for (const int bridge : mixed_bridges) ways.erase(bridge);
  return ways;
}

std::map<int, Link> Interfaces::ContainerLinks() const {
  std::map<int, Link> links = links_;
  std::erase_if(links, [&](const auto& entry) {
    return !entry.second.to_container || !container_links_.Find(entry.first);
  });
  return links;
}

std::vector<std::string> Interfaces::Refusals() const {
  std::vector<std::string> refusals;
  for (const auto& [ifindex, unhooked] : unhooked_) {
    if (!unhooked.refusal.empty()) refusals.push_back(unhooked.refusal);
  }
  return refusals;
}

uint64_t Interfaces::UnwatchedPackets() {
  if (ignored_.empty() && unhooked_.empty()) return unwatched_packets_;
  std::map<int, uint64_t> packets_in;
  for (const auto& [ifindex, link] : ListLinks()) {
    const bool ignored = ignored_.contains(link.name) && ifindex != kLoopbackIndex;
    // A port's packets come in again on its bridge or bond.
    if (!(ignored || unhooked_.contains(ifindex)) || link.master != 0) continue;
    packets_in[ifindex] = link.packets_in;
    unwatched_packets_ += link.packets_in - std::min(link.packets_in, packets_in_[ifindex]);
  }
  packets_in_ = std::move(packets_in);
  return unwatched_packets_;
}

bool Interfaces::IsWanted(int ifindex, const Link& link) const {
  if (ifindex == kLoopbackIndex) return true;
  const auto master = links_.find(link.master);
  const bool ignored = ignored_.contains(link.name) || (link.to_container && master != links_.end() &&
                                                        ignored_.contains(master->second.name));
  if (ignored || DelayLine::HasDevice(link.name)) return false;
  // One that is down and has no address may be about to move into a container, with its programs.
  return link.to_container || !link.addresses.empty() || (link.up && link.master == 0);
}

void Interfaces::Follow() {
  next_due_ = 0;
  const std::map<int, Link> before = std::exchange(links_, ListLinks());
  for (const auto& [ifindex, link] : before) {
    if (links_.contains(ifindex)) continue;
    container_links_.Erase(ifindex);
    missed_ |= unhooked_.erase(ifindex) != 0;
  }
  std::erase_if(revisions_, [&](const auto& entry) { return !links_.contains(entry.first.first); });
  SetAddresses();
  has_shaped_pods_ |= std::ranges::any_of(links_, [](const auto& entry) { return IsShaper(entry.second); });
  for (const auto& [ifindex, link] : links_) {
    if (link.master != 0) programs_.control().has_masters = 1;
    if (IsWanted(ifindex, link)) {
      TryToWatch(ifindex, link);
    } else {
      unhooked_.erase(ifindex);
      Leave(ifindex);
    }
  }
  SetGuestLinks();
}

// A plugin may join it to its bridge, or turn forwarding on, after it has been announced.
bool Interfaces::MayBePod(const Link& link) const {
  const auto master = links_.find(link.master);
  return link.kind == "veth" && link.peer_network && !link.on_network &&
         (master == links_.end() || !IsDockersBridge(master->second));
}

void Interfaces::TryToWatch(int ifindex, const Link& link) {
  const Micros now = MonotonicNow();
  Unhooked& unhooked = unhooked_.try_emplace(ifindex, Unhooked{.since = now}).first->second;
  const uint64_t packets = link.packets_in + link.packets_out;
  const bool has_carried = std::exchange(unhooked.packets, packets) != packets;
  const Micros due = unhooked.since + (has_shaped_pods_ ? kSlowPluginTime : kPluginTime);
  try {
    if (now < due && !revisions_.contains({ifindex, Hook::kEgress}) && MayBePod(link) &&
        hooks_.WouldAddQdisc(ifindex)) {
      if (next_due_ == 0 || due < next_due_) next_due_ = due;
      missed_ |= has_carried;
      return;
    }
    Watch(ifindex, link);
    unhooked_.erase(ifindex);
  } catch (const Error& error) {
    Leave(ifindex);
    // Containers come and go at any time.
    if (unhooked.refusal.empty() && !ListLinks().contains(ifindex)) return void(unhooked_.erase(ifindex));
    missed_ |= unhooked.refusal.empty() || (has_carried && !link.to_container);
    if (unhooked.refusal.empty())
      LogWarning("can't watch an interface", {{"name", link.name}, {"cause", error.what()}});
    unhooked.refusal = fmt::format(
        "interface {} can't be watched, so {}: {}", link.name,
        link.to_container ? "its container's calls are missing" : "spans in which it is used are incomplete",
        error.what());
  }
}

void Interfaces::Watch(int ifindex, const Link& link) {
  const bool is_new = !revisions_.contains({ifindex, Hook::kEgress}) ||
                      container_links_.Find(ifindex).has_value() != link.to_container;
  if (link.to_container) {
    container_links_.Set(ifindex, {.network = *link.peer_network, .routed = link.master == 0});
    programs_.control().has_containers = 1;
  } else {
    container_links_.Erase(ifindex);
  }
  if (link.ethernet) {
    programs_.bare_interfaces().Erase(ifindex);
  } else {
    programs_.bare_interfaces().Set(ifindex, true);
  }
  bool changed = PutFirst(ifindex, Hook::kEgress, programs_.entries().egress);
  if (ifindex != kLoopbackIndex) changed |= PutFirst(ifindex, Hook::kIngress, programs_.entries().ingress);
  if (is_new) {
    LogInfo("watching interface", {{"name", link.name}, {"container", link.to_container}});
    // A container's veth is usually announced before the container has started.
    missed_ |= link.packets_in + link.packets_out != 0;
  } else if (changed) {
    LogWarning("another tool has changed an interface's programs", {{"name", link.name}});
    missed_ = true;
  }
}

void Interfaces::Leave(int ifindex) {
  container_links_.Erase(ifindex);
  if (revisions_.erase({ifindex, Hook::kEgress}) == 0) return;
  revisions_.erase({ifindex, Hook::kIngress});
  hooks_.Detach(ifindex, Hook::kIngress, programs_.entries().ingress.id);
  hooks_.Detach(ifindex, Hook::kEgress, programs_.entries().egress.id);
}

// Returns false if the program has been first since the last call.
bool Interfaces::PutFirst(int ifindex, Hook hook, ProgramHandle program) {
  const HookState state = hooks_.StateOf(ifindex, hook);
  uint64_t& revision = revisions_[{ifindex, hook}];
  if (state.first_program == program.id) return std::exchange(revision, state.revision) != state.revision;
  hooks_.Detach(ifindex, hook, program.id);
  hooks_.Attach(ifindex, hook, program);
  revision = hooks_.StateOf(ifindex, hook).revision;
  return true;
}

void Interfaces::SetGuestLinks() {
  std::map<uint32_t, bool> guest_links;
  for (const auto& [ifindex, link] : links_) {
    const auto master = links_.find(link.master);
    if (link.to_guests &&
        (master == links_.end() ? IsWanted(ifindex, link) : IsWanted(master->first, master->second)))
      guest_links[ifindex] = true;
    const auto unhooked = unhooked_.find(ifindex);
    if (link.to_container && unhooked != unhooked_.end() && !unhooked->second.refusal.empty())
      guest_links[ifindex] = true;
  }
  BpfMap<uint32_t, bool>(programs_.object(), "guest_links").Replace(guest_links);
}

void Interfaces::SetAddresses() {
  std::set<Address> addresses;
  for (const auto& [ifindex, link] : links_) addresses.insert(link.addresses.begin(), link.addresses.end());
  if (addresses.size() > kMaxLocalAddresses)
    throw Error("the host has over {} addresses", int{kMaxLocalAddresses});
  for (const Address& address : addresses_) {
    if (!addresses.contains(address)) programs_.local_addresses().Erase(ToWire(address));
  }
  for (const Address& address : addresses) {
    if (addresses_.contains(address)) continue;
    programs_.local_addresses().Set(ToWire(address), true);
    missed_ = true;
  }
  addresses_ = std::move(addresses);
}

}  // namespace ripplemap
