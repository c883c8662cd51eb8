#include "roles/agent/owners/translations.h"

#include <algorithm>
#include <bit>
#include <thread>

#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

constexpr uint64_t kCacheNs = kSecond * kNanosPerMicro;
constexpr Micros kTimeToTranslate = 2 * kMillisecond;
constexpr size_t kMaxPublished = 4096;

bool Same(const Tuple& a, const Tuple& b) { return std::memcmp(&a, &b, sizeof a) == 0; }

ListenerRecord ServerOf(const Tuple& tuple, bool udp) {
  return {.address = FromWire(tuple.server), .port = tuple.server_port, .udp = udp};
}

}  // namespace

Translations::Translations(const bpf_object* programs)
    : translations_(programs, "translations"),
      local_addresses_(programs, "local_addresses"),
      container_links_(programs, "container_links") {}

void Translations::SetPlan(const pb::HostPlan& plan) {
  std::set<ListenerRecord> planned;
  for (const pb::InstancePlan& instance : plan.instances()) {
    for (const ListenerRecord& socket : ReadSockets(instance.listeners())) planned.insert(socket);
  }
  planned_ = std::move(planned);
  plan_ = plan;
}

std::optional<Translation> Translations::Find(const Tuple& tuple, const Event& event) {
  const TranslationKey key{.tuple = tuple, .udp = event.udp};
  if (event.time_ns > cached_ns_ + kCacheNs) {
    cache_.clear();
    ForgetEndedContainers();
    cached_ns_ = event.time_ns;
  }
  if (event.kind == kEventStart) {
    // The tuple may be an earlier connection's, and this one's SYN may not have been translated yet. Events
    // are read only up to a fixed time, so one read waits this long at most.
    const auto translated_at = static_cast<Micros>(event.time_ns / kNanosPerMicro) + kTimeToTranslate;
    std::this_thread::sleep_for(std::chrono::microseconds(translated_at - MonotonicNow()));
    cache_.erase(std::bit_cast<Key>(key));
    return translations_.Find(key);
  }
  const auto [cached, added] = cache_.try_emplace(std::bit_cast<Key>(key));
  if (added) cached->second = translations_.Find(key);
  return cached->second;
}

bool Translations::Rename(Event& event) {
  if (event.side == kSideLocal || event.kind == kEventRelease) return true;
  const Tuple sent = event.tuple;
  if (!RenameFromClient(event)) return false;
  if (event.kind != kEventEnd || !Same(event.tuple, sent)) return true;
  // Either end may have sent it.
  event.tuple = {sent.server, sent.client, sent.server_port, sent.client_port};
  event.side = event.side == kSideInbound ? kSideOutbound : kSideInbound;
  return RenameFromClient(event);
}

void Translations::Rename(OpenConnections& open) {
  std::erase_if(open_, [&](const auto& entry) { return !open.contains(entry.first); });
  for (auto& [cookie, connection] : open) {
    if (connection.direction != Direction::kOutbound) continue;
    if (const auto known = open_.find(cookie); known != open_.end()) {
      connection.ends = known->second;
    } else if (const auto found = translations_.Find({.tuple = ToWire(connection.ends)})) {
      connection.ends = open_[cookie] = FromWire(found->translated);
    }
  }
}

bool Translations::RenameFromClient(Event& event) {
  const bool udp = event.udp != 0;
  Tuple& tuple = event.tuple;
  const std::optional<Translation> found = Find(tuple, event);
  ListenerRecord server = ServerOf(found ? found->translated : tuple, udp);
  if (found) {
    const ListenerRecord dialed = ServerOf(found->original, udp);
    if (found->server_link != 0) Learn({server, dialed}, found->server_link);
    if (event.side == kSideInbound && found->forwarded != 0 && Same(tuple, found->original)) return false;
    tuple = event.side == kSideInbound ? found->original : found->translated;
    if (!planned_.contains(server) && planned_.contains(dialed) && found->server_link != 0) server = dialed;
  }
  server = CatalogName(server);
  tuple.server = ToWire(server.address);
  tuple.server_port = server.port;
  return true;
}

void Translations::Learn(const Alias& alias, uint32_t link) {
  const auto& [socket, name] = alias;
  if (const auto known = published_.find(alias); known != published_.end() && known->second == link) return;
  const bool of_host = name.address.IsLoopback() || local_addresses_.Find(ToWire(name.address));
  if (socket == name || !(of_host || planned_.contains(name)) || !container_links_.Find(link)) return;
  ForgetEndedContainers();
  if (published_.size() == kMaxPublished) return;
  published_[alias] = link;
  changed_ = true;
}

// A container's address soon goes to another.
void Translations::ForgetEndedContainers() {
  changed_ |=
      std::erase_if(published_, [&](const auto& entry) { return !container_links_.Find(entry.second); }) != 0;
}

std::set<Alias> Translations::Published() const {
  std::set<Alias> aliases;
  for (const auto& [alias, link] : published_) aliases.insert(alias);
  return aliases;
}

ListenerRecord Translations::CatalogName(const ListenerRecord& socket) const {
  if (published_.empty() || planned_.contains(socket)) return socket;
  std::optional<ListenerRecord> name;
  for (auto next = published_.lower_bound({socket, {}}); next != published_.end(); ++next) {
    const auto& [own, alias] = next->first;
    if (own != socket) break;
    if (planned_.contains(alias) && !alias.address.IsLoopback()) return alias;
    name = alias;
  }
  return name.value_or(socket);
}

pb::HostPlan Translations::ForKernel() const {
  const std::set<Alias> aliases = Published();
  const auto inside = [&](const PlanSockets& sockets) {
    std::set<ListenerRecord> found;
    for (const ListenerRecord& listed : ReadSockets(sockets)) {
      for (const auto& [socket, alias] : aliases) {
        if (alias == listed && !planned_.contains(socket)) found.insert(socket);
      }
    }
    return found;
  };
  pb::HostPlan plan = plan_;
  for (pb::InstancePlan& instance : *plan.mutable_instances()) {
    const std::set<ListenerRecord> own = inside(instance.listeners());
    // The published port goes. Else a request could earn, and be held, both there and in the container.
    PlanSockets listeners;
    for (const ListenerRecord& listed : ReadSockets(instance.listeners())) {
      const auto replaces = [&](const auto& pair) {
        return own.contains(pair.first) && pair.second.port == listed.port && pair.second.udp == listed.udp;
      };
      if (std::ranges::none_of(aliases, replaces)) AddSocket(listed, listeners);
    }
    for (const ListenerRecord& socket : own) AddSocket(socket, listeners);
    if (!own.empty()) *instance.mutable_listeners() = std::move(listeners);

    for (pb::InstancePlan::CallRule& rule : *instance.mutable_on_calls()) {
      for (const ListenerRecord& socket : inside(rule.servers())) AddSocket(socket, *rule.mutable_servers());
    }
  }
  return plan;
}

}  // namespace ripplemap
