#include "roles/agent/owners/translations.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/connection_tracker.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

// A flow's events wait this long at most, and then the kernel is asked about it afresh.
constexpr Micros kFlowMemory = kSealGrace * 3 / 4;
constexpr Micros kSweepPeriod = kSealGrace / 5;
static_assert(kFlowMemory + kSweepPeriod < kSealGrace);
constexpr size_t kMaxPublished = 4096;
constexpr size_t kMaxQuestions = 1024;     // to the tracker, in one census
constexpr Micros kRestAfterListing = 200;  // times as long as it took
constexpr Micros kLoopMemory = 10 * kMinute;
constexpr Micros kTimeToAdopt = 30 * kSecond;  // Survey::kRipe, a check-in and a plan, with room to spare
constexpr Micros kEndedMemory = 2 * kDrainTime;
// A datagram is reported within this long of being translated, and a container's reply of its request.
constexpr uint64_t kNoteLagNs = 100 * kMillisecond * kNanosPerMicro;
constexpr uint64_t kReplyLagNs = 30 * kSecond * kNanosPerMicro;

Micros TimeOf(const Event& event) { return static_cast<Micros>(event.time_ns / kNanosPerMicro); }

bool Same(const Tuple& a, const Tuple& b) { return std::memcmp(&a, &b, sizeof a) == 0; }

ListenerRecord ServerOf(const Tuple& tuple, bool udp) {
  return {.address = FromWire(tuple.server), .port = tuple.server_port, .udp = udp};
}

}  // namespace

Translations::Translations(const bpf_object* programs, Sink sink)
    : translations_(programs, "translations"),
      local_addresses_(programs, "local_addresses"),
      container_links_(programs, "container_links"),
      sink_(std::move(sink)) {}

void Translations::SetPlan(const pb::HostPlan& plan) {
  std::set<ListenerRecord> planned;
  for (const pb::InstancePlan& instance : plan.instances()) {
    for (const ListenerRecord& socket : ReadSockets(instance.listeners())) planned.insert(socket);
  }
  planned_ = std::move(planned);
  plan_ = plan;
}

bool Translations::IsPlanned(const ListenerRecord& socket) const {
  if (socket.address == Address{})
    return std::ranges::any_of(planned_, [&](const ListenerRecord& listed) {
      return Covers(socket, listed) && (listed == socket || IsOfHost(listed.address));
    });
  return planned_.contains(socket) || planned_.contains({.port = socket.port, .udp = socket.udp});
}

Translations::Key Translations::KeyOf(const Tuple& tuple, bool udp) {
  return std::bit_cast<Key>(TranslationKey{.tuple = tuple, .udp = udp});
}

std::optional<Translation> Translations::Find(const Key& key, uint64_t at_ns) {
  const std::optional<TranslationHistory> history = translations_.Find(std::bit_cast<TranslationKey>(key));
  if (!history) return std::nullopt;
  const Translation& then =
      at_ns >= history->latest.from_ns || history->changes == 0 ? history->latest : history->earlier;
  doubt_ |= at_ns < then.from_ns && history->changes > 1;
  if (at_ns < then.from_ns || (then.until_ns != 0 && at_ns >= then.until_ns)) return std::nullopt;
  return then;
}

// No SYN ends a UDP flow's translation, so it holds only while the host is seen to apply it.
std::optional<Translation> Translations::FindFor(const Event& event, uint64_t at_ns) {
  const std::optional<Translation> found = Find(KeyOf(event.tuple, event.udp), at_ns);
  const uint64_t lag_ns = event.before_nat && event.kind == kEventReply ? kReplyLagNs : kNoteLagNs;
  return found && event.udp && found->seen_ns + lag_ns < event.time_ns ? std::nullopt : found;
}

void Translations::Add(Event event) {
  if (event.kind == kEventFailure || !HasTuple(event.kind)) return sink_(event);
  if (event.kind == kEventEnd) return AddEnd(event);
  const Key key = KeyOf(event.tuple, event.udp);
  RecentFlow& flow = flows_[key];
  // A SYN's addresses and ports may have been an earlier connection's.
  if (event.kind == kEventStart) {
    if (std::exchange(flow.sequence, event.name) != event.name && !flow.waiting.empty())
      Settle(flow, Find(key, event.time_ns - 1));
    flow.settled = false;
  }
  if (flow.settled) return Deliver(event, flow.translation);
  if (flow.waiting.empty()) flow.since = TimeOf(event);
  flow.waiting.push_back(event);
  if (event.before_nat) return;

  const std::optional<Translation> found = FindFor(event, event.time_ns);
  if (found && !Same(found->original, event.tuple)) {
    const auto before = flows_.find(KeyOf(found->original, event.udp));
    if (before != flows_.end()) Settle(before->second, found);
  }
  Settle(flow, found);
}

// Either end may have sent it.
void Translations::AddEnd(Event event) {
  Event turned = event;
  turned.tuple = {event.tuple.server, event.tuple.client, event.tuple.server_port, event.tuple.client_port};
  if (event.side != kSideLocal) turned.side = event.side == kSideInbound ? kSideOutbound : kSideInbound;
  for (const Event& end : {event, turned}) {
    const auto known = flows_.find(KeyOf(end.tuple, false));
    if (known == flows_.end()) continue;
    RecentFlow& flow = known->second;
    if (flow.settled) return Deliver(end, flow.translation);
    flow.waiting.push_back(end);
    if (!end.before_nat) Settle(flow, Find(known->first, end.time_ns));
    return;
  }
  if (const auto found = Find(KeyOf(event.tuple, false), event.time_ns)) return Deliver(event, found);
  Deliver(turned, Find(KeyOf(turned.tuple, false), event.time_ns));
}

void Translations::Settle(RecentFlow& flow, const std::optional<Translation>& translation) {
  flow.settled = true;
  flow.translation = translation;
  for (const Event& event : std::exchange(flow.waiting, {})) Deliver(event, translation);
}

void Translations::Poll(Micros now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kSweepPeriod;
  ForgetEndedContainers(now);
  ForgetLostNames(now);
  std::erase_if(loops_, [&](const auto& entry) { return entry.second.last_dialed < now - kLoopMemory; });
  ForgetFlowsBefore(now - kFlowMemory);
}

bool Translations::TakeDoubt(uint64_t stored) {
  const bool pushed_out = stored - std::exchange(stored_, stored) > kMaxTranslations / 2;
  return std::exchange(doubt_, false) || pushed_out;
}

void Translations::Flush() { ForgetFlowsBefore(std::numeric_limits<Micros>::max()); }

void Translations::ForgetFlowsBefore(Micros time) {
  for (auto next = flows_.begin(); next != flows_.end();) {
    const auto current = next++;
    auto& [key, flow] = *current;
    if (flow.since >= time) continue;
    if (!flow.waiting.empty())
      Settle(flow, FindFor(flow.waiting.front(), (flow.since + kFlowMemory) * kNanosPerMicro));
    flows_.erase(current);
  }
}

void Translations::Rename(OpenConnections& open) {
  std::erase_if(open_, [&](const auto& entry) { return !open.contains(entry.first); });
  for (auto& [cookie, connection] : open) {
    if (connection.direction != Direction::kOutbound) continue;
    if (const auto known = open_.find(cookie); known != open_.end()) {
      connection.ends = known->second;
    } else if (const auto found = Find(KeyOf(ToWire(connection.ends), false), UINT64_MAX)) {
      connection.ends = open_[cookie] =
          FromWire(GoesByDialed(*found, false) ? found->original : found->translated);
    }
  }
  RenameInbound(open);
}

// A socket has its address after NAT, and every other record the one before. An idle one sends no packet to
// tell.
void Translations::RenameInbound(OpenConnections& open) {
  std::erase_if(dialed_, [&](const auto& entry) { return !open.contains(entry.first); });
  if (!planned_.empty()) AskWhatWasDialed(open);
  for (const auto& [cookie, dialed] : dialed_) {
    Endpoints& ends = open.at(cookie).ends;
    if (IsPlanned({ends.server, ends.server_port}) || !IsPlanned(dialed)) continue;
    ends.server = dialed.address;
    ends.server_port = dialed.port;
  }
}

// Only answers are kept. A question that fails is asked again at the next census.
void Translations::AskWhatWasDialed(const OpenConnections& open) {
  std::optional<ConnectionTracker> tracker;
  std::map<Endpoints, uint64_t> not_found;
  size_t questions = 0;
  for (const auto& [cookie, connection] : open) {
    const Endpoints& ends = connection.ends;
    if (connection.direction != Direction::kInbound || IsPlanned({ends.server, ends.server_port}) ||
        dialed_.contains(cookie))
      continue;
    if (++questions > kMaxQuestions) break;
    if (!tracker) tracker.emplace();
    if (const auto dialed = tracker->Dialed(ends)) {
      dialed_[cookie] = *dialed;
    } else {
      not_found[ends] = cookie;
    }
  }
  const Micros began = MonotonicNow();
  if (not_found.empty() || began < next_listing_) return;
  const auto redirected = tracker->Redirected();
  next_listing_ = began + kRestAfterListing * (MonotonicNow() - began);
  if (!redirected) return;
  for (const auto& [ends, cookie] : not_found) {
    const auto found = redirected->find(ends);
    dialed_[cookie] =
        found != redirected->end() ? found->second : ListenerRecord{ends.server, ends.server_port};
  }
}

bool Translations::Loop::IsPassedOn() const {
  return last_passed != 0 && last_passed > last_dialed - kLoopMemory;
}

bool Translations::IsLedToUnlisted(const Translation& translation, bool udp) const {
  const ListenerRecord dialed = ServerOf(translation.original, udp);
  const ListenerRecord reached = ServerOf(translation.translated, udp);
  return translation.looped != 0 && reached.address.IsLoopback() && !IsPlanned(reached) &&
         (IsPlanned(dialed) || !IsOfHost(dialed.address));
}

// A sidecar passes a call for a cluster IP on to another address, so an unlisted one needs no such evidence.
// But a proxy that is about to be adopted is not unlisted for long, and may send its calls anywhere.
bool Translations::GoesByDialed(const Translation& translation, bool udp) const {
  const auto found = loops_.find(ServerOf(translation.original, udp));
  if (found == loops_.end() || !IsLedToUnlisted(translation, udp)) return false;
  const Loop& loop = found->second;
  return loop.IsPassedOn() || (!planned_.empty() && loop.last_dialed > loop.first_dialed + kTimeToAdopt);
}

// The caller's end goes to the socket that was dialed, and the server's end stays with the one that answers.
// If that one is a service, the call is to it, and also to the dialed one once calls are seen to go on there.
void Translations::DeliverLooped(Event event, const Translation& translation) {
  const ListenerRecord dialed = ServerOf(translation.original, event.udp != 0);
  Loop unkept;
  Loop& loop = loops_.size() < kMaxPublished || loops_.contains(dialed) ? loops_[dialed] : unkept;
  loop.last_dialed = TimeOf(event);
  if (loop.first_dialed == 0 || planned_.empty()) loop.first_dialed = loop.last_dialed;
  Event call = event;
  call.tuple = translation.original;
  if (IsLedToUnlisted(translation, dialed.udp) && planned_.contains(dialed) &&
      dialed.port == translation.translated.server_port) {
    loop.last_served = TimeOf(event);
    return sink_(call);
  }
  const bool by_dialed = GoesByDialed(translation, dialed.udp);
  call.side = kSideOutbound;
  if (event.side != kSideInbound && (by_dialed || loop.IsPassedOn())) {
    sink_(call);
  } else if (event.side == kSideOutbound && event.kind == kEventRequest) {
    loop.waiting = call;
  }
  if (by_dialed && event.side == kSideOutbound) return;
  if (by_dialed) event.side = kSideInbound;
  sink_(event);
}

Micros Translations::LastLoopedBack(const ListenerRecord& dialed) const {
  const auto found = loops_.find(dialed);
  return found == loops_.end() ? 0 : found->second.last_served;
}

void Translations::Deliver(Event event, const std::optional<Translation>& found) {
  if (found && found->looped != 0) return DeliverLooped(event, *found);
  const bool udp = event.udp != 0;
  Tuple& tuple = event.tuple;
  if (!loops_.empty() && event.kind == kEventRequest && event.side == kSideOutbound) {
    const auto loop = loops_.find(ServerOf(found ? found->original : tuple, udp));
    if (loop != loops_.end()) {
      loop->second.last_passed = TimeOf(event);
      // A rare caller's only request comes before its sidecar's.
      if (const auto waiting = std::exchange(loop->second.waiting, {})) sink_(*waiting);
    }
  }
  ListenerRecord server = ServerOf(found ? found->translated : tuple, udp);
  if (found) {
    const ListenerRecord dialed = ServerOf(found->original, udp);
    if (found->server_link != 0) Learn({server, dialed}, {found->server_link, TimeOf(event)});
    if (event.side == kSideInbound && found->forwarded != 0 && Same(tuple, found->original)) return;
    // A container's call to a neighbour stays on this host, whose firewall sees it before it is masqueraded.
    const bool hairpin = found->server_link != 0 && found->forwarded != 0;
    tuple = event.side == kSideInbound || hairpin ? found->original : found->translated;
    if (!planned_.contains(server) && planned_.contains(dialed) && found->server_link != 0) server = dialed;
  }
  server = CatalogName(server, found ? ServerOf(found->original, udp) : server);
  tuple.server = ToWire(server.address);
  tuple.server_port = server.port;
  sink_(event);
}

bool Translations::IsOfHost(const Address& address) const {
  return address.IsLoopback() || local_addresses_.Find(ToWire(address));
}

void Translations::Learn(const Alias& alias, const Publication& use) {
  const auto& [socket, name] = alias;
  if (const auto known = published_.find(alias);
      known != published_.end() && known->second.link == use.link) {
    known->second.last_used = std::max(known->second.last_used, use.last_used);
    return;
  }
  if (socket == name || !(IsOfHost(name.address) || planned_.contains(name)) ||
      !container_links_.Find(use.link))
    return;
  ForgetEndedContainers(use.last_used);
  if (published_.size() == kMaxPublished) return;
  published_[alias] = use;
  changed_ = true;
}

// A container's address soon goes to another.
void Translations::ForgetEndedContainers(Micros now) {
  ended_.erase(ended_.begin(), ended_.lower_bound(now - kEndedMemory));
  changed_ |= std::erase_if(published_, [&](const auto& entry) {
                if (container_links_.Find(entry.second.link)) return false;
                ended_.emplace(now, std::pair(entry.first, entry.second.link));
                return true;
              }) != 0;
}

// A port of the host has been pointed at another container. A shared address may lead to several, and
// only its traffic shows that it still leads here.
void Translations::ForgetLostNames(Micros now) {
  std::map<ListenerRecord, Micros> last_used;
  for (const auto& [alias, use] : published_)
    last_used[alias.second] = std::max(last_used[alias.second], use.last_used);
  changed_ |= std::erase_if(published_, [&](const auto& entry) {
                const ListenerRecord& name = entry.first.second;
                return entry.second.last_used < now - kDrainTime &&
                       (entry.second.last_used < last_used[name] || !IsOfHost(name.address));
              }) != 0;
}

std::set<Alias> Translations::PublishedBy(const std::set<uint32_t>& links) const {
  std::set<Alias> aliases;
  for (const auto& [alias, use] : published_) {
    if (links.contains(use.link)) aliases.insert(alias);
  }
  for (const auto& [time, ended] : ended_) {
    if (links.contains(ended.second)) aliases.insert(ended.first);
  }
  return aliases;
}

ListenerRecord Translations::CatalogName(const ListenerRecord& socket, const ListenerRecord& dialed) const {
  if (published_.empty() || planned_.contains(socket)) return socket;
  std::optional<ListenerRecord> name;
  for (auto next = published_.lower_bound({socket, {}}); next != published_.end(); ++next) {
    const auto& [own, alias] = next->first;
    if (own != socket) break;
    if (planned_.contains(alias) && !alias.address.IsLoopback()) return alias;
    if (name != dialed) name = alias;
  }
  return name.value_or(socket);
}

pb::HostPlan Translations::ForKernel() const {
  std::set<Alias> aliases;
  for (const auto& [alias, use] : published_) aliases.insert(alias);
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
  }
  return plan;
}

}  // namespace ripplemap
