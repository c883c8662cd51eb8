#include "formats/records/resolve.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bitset>
#include <deque>
#include <map>
#include <optional>
#include <tuple>

#include "engine/catalog/usual_socket.h"
#include "formats/records/channel_draft.h"
#include "formats/records/held_arrivals.h"
#include "formats/records/leads.h"
#include "formats/records/path_names.h"
#include "formats/records/refusals.h"
#include "formats/records/resolve_traces.h"
#include "formats/records/route_keys.h"
#include "formats/records/unanswered.h"
#include "formats/records/unix_calls.h"
#include "plumbing/base/port.h"

namespace ripplemap {
namespace {

// The least that the host's recorders tell. An old agent that only injected recorded nothing.
Sensor SensorOf(std::span<const Batch> batches) {
  std::optional<Sensor> least;
  for (const Batch& batch : batches) {
    if (batch.header.source == Source::kInjector) continue;
    least = std::min(least.value_or(Sensor::kOwners), batch.header.sensor);
  }
  return least.value_or(Sensor::kConnections);
}

// An agent records only the datagrams that pass its host's firewall, and lists none of a flow whose beginning
// it missed.
Doubt DoubtOfChannel(const ChannelRecord& record) {
  if (!record.udp) return Doubt::kConfirmed;
  if (record.recorded_until == 0) return Doubt::kDirection;
  // Replies alone are to a request that came earlier, or to a group's address.
  if (record.inbound) return record.request_count > 0 ? Doubt::kConfirmed : Doubt::kToGroup;
  return record.replies.empty() ? Doubt::kOneWay : Doubt::kConfirmed;
}

class SpanBuilder {
 public:
  SpanBuilder(const Catalog& catalog, HostId host, SpanId span, std::span<const Batch> batches)
      : catalog_(catalog),
        batches_(batches),
        owners_(catalog, host, batches),
        names_(catalog, host, span, owners_),
        result_{.host = host,
                .span = span,
                .sensor = SensorOf(batches),
                .owners = owners_.owners(),
                .doubts = owners_.doubts()} {}

  HostSpan Build() && {
    if (result_.sensor == Sensor::kConnections) {
      AddConnections();
      AddUndirected();
    } else {
      AddChannels();
    }
    for (const Batch& batch : batches_) {
      if (batch.header.source != Source::kExporter) result_.notes += batch.notes;
      for (const ReplyRecord& reply : batch.replies) {
        if (!reply.swap) result_.tried_replies.push_back(reply.name);
      }
    }
    AddCensus();
    AddUncountedPools();
    AddOwnersOfUnlistedPorts();
    AddRefusals(catalog_, owners_, batches_, result_);
    for (auto& [key, draft] : drafts_) result_.channels.push_back(std::move(draft).Finish());
    for (Channel& channel : result_.channels) TakeReplyTrials(channel, result_.reply_trials);
    AddUnixCalls(owners_, batches_, result_);
    AddTraces(owners_, batches_, result_);
    return std::move(result_);
  }

 private:
  static bool IsOutside(const Parties& parties) {
    return parties.service == kNoService || parties.client == kNoHost;
  }

  // `parties` names the host, but a firewall sees the address. A listed one is kept too if the catalog may
  // drop it and keep the host. The map shows it only while it is unlisted.
  void AddIfUnlistedSource(const Path& path, const Parties& parties) {
    if (parties.service != kNoService && parties.client == result_.host && !path.client.IsLoopback() &&
        (catalog_.host(result_.host).addresses_size() > 1 ||
         catalog_.IsUnlistedSource(path.client, result_.host) || catalog_.IsContainers(path.client)))
      result_.unlisted_sources.emplace(parties.service, path.client);
  }

  // Under whom a call is listed.
  struct Caller {
    uint32_t owner = kUnknownOwner;
    Doubt doubt = Doubt::kConfirmed;
  };

  // The kernel names a connection's owner only once that sends something in its own time. Until then, as for
  // a subscription or a pool that is older than the agent, its address names it. Nothing is proved by that.
  Caller CallerByAddress(const Path& path, Doubt doubt) {
    const std::optional<PathNames::Holder> holder = names_.HolderOfSource(path);
    if (!holder) return {kUnknownOwner, doubt};
    const auto found = std::ranges::find_if(result_.owners, [&](const Owner& owner) {
      return owner.services == holder->owner.services &&
             (!owner.services.empty() || owner.name == holder->owner.name);
    });
    const uint32_t place = found - result_.owners.begin();
    if (place == result_.owners.size()) result_.owners.push_back(holder->owner);
    return {place, holder->vouched ? doubt : Doubt::kName};
  }

  // For a request with no owner. One to no service that stays on the host may be any service's to a sidecar.
  bool IsListedByAddress(const Parties& parties) const {
    return result_.sensor == Sensor::kOwners &&
           (parties.service != kNoService || parties.server != result_.host);
  }

  // It is tested as `owner`'s. The record must stay where it is until Build returns.
  void AddChannel(const ChannelRecord& record, const Path& path, const Parties& parties, uint32_t owner,
                  Caller listed) {
    const Doubt doubt = listed.doubt;
    const Lead lead = result_.sensor == Sensor::kConnections ? Lead::kUntimed : leads_.Of(record, owner);
    const uint32_t requests = record.request_count - record.extra_turns;
    const Margins margins = {record.doubtful, record.extra_turns + record.pings};
    if (doubt != Doubt::kToGroup && (IsOutside(parties) || (path.inbound && doubt != Doubt::kConfirmed))) {
      const auto kind = path.udp ? OtherTraffic::Kind::kUdp : OtherTraffic::Kind::kOutside;
      OtherTraffic& other = AddOther(kind, path, parties, listed.owner, doubt);
      other.count += requests;
      if (!path.inbound) other.lead = std::max(other.lead, lead);
      other.margins += margins;
    }
    if (path.inbound && parties.service == kNoService && result_.sensor == Sensor::kOwners && requests > 0)
      result_.unlisted_servers.insert({owner, path.server_port, path.udp});
    if (parties.service == kNoService) return;
    AddIfUnlistedSource(path, parties);
    // Requests are the service's whoever takes them, so a worker that drains two services hides none.
    if (path.inbound && (owner == kUnknownOwner || result_.owners[owner].services.size() > 1)) {
      if (const uint32_t server = owners_.ServerOf(parties.service); server != kUnknownOwner) owner = server;
    }
    const auto [entry, added] = drafts_.try_emplace({path.inbound, parties.service, owner});
    if (added) entry->second.channel = {.inbound = path.inbound, .service = parties.service, .owner = owner};
    const HostId peer = path.inbound ? parties.client : parties.server;
    entry->second.Add(record, peer);
    Channel::Use use = {names_.SocketOf(path, parties), names_.WithLeasesDoubt(doubt, path, parties), peer,
                        requests, path.inbound ? kUnknownOwner : listed.owner};
    // They count as the service's requests, so that it is tested, but vouch for no client.
    if (path.inbound && doubt == Doubt::kHandshake) use = {.socket = use.socket, .requests = requests};
    use.lead = lead;
    use.margins = margins;
    use.redirected = record.redirected;
    entry->second.channel.uses.push_back(use);
  }

  void AddRoute(KeyedRoute route, ServiceId service, uint32_t owner) {
    route.service = service;
    route.owner = owner;
    KeyedRoute* last = result_.routes.empty() ? nullptr : &result_.routes.back();
    if (last != nullptr && last->keys.narrow == route.keys.narrow && last->service == service &&
        last->owner == owner) {
      last->requests += route.requests;
    } else {
      result_.routes.push_back(route);
    }
  }

  // A thinned record doesn't show when its requests ended, but only that there were more than one call makes.
  static bool Lasts(const ChannelRecord& record) {
    constexpr size_t kMostTurnsOfCall = 8;
    return !record.udp && !record.requests.empty() &&
           (record.requests.back().at - record.requests.front().at > kWholeSpan / 2 ||
            (record.recorded_until < kWholeSpan &&
             record.request_count > record.requests.size() + kMostTurnsOfCall));
  }

  void AddChannels() {
    size_t count = 0;
    for (const Batch& batch : batches_) count += batch.channels.size();
    with_messages_.reserve(count);
    for (size_t batch = 0; batch < batches_.size(); ++batch) {
      const RouteMaker routes(batches_[batch].owners);
      for (const ChannelRecord& record : batches_[batch].channels) {
        const Path path = PathOf(record, record.udp, record.inbound);
        const bool silent = record.owner == 0 && record.request_count == 0;
        with_messages_.try_emplace(path, false);
        const Parties parties = names_.PartiesOf(path);
        if (silent && !path.inbound && names_.IsProbe(path, parties)) continue;
        const uint32_t told = owners_.Find(batch, record.owner);
        const Caller listed = silent || (record.owner == 0 && IsListedByAddress(parties))
                                  ? CallerByAddress(path, DoubtOfChannel(record))
                                  : Caller{told, DoubtOfChannel(record)};
        const uint32_t owner = silent ? listed.owner : told;
        AddChannel(record, path, parties, owner, listed);
        if (HasRoute(record)) AddRoute(routes.Make(record), parties.service, owner);
        if (Lasts(record)) lasting_.emplace_back(&record, owner);
      }
    }
    for (const auto& entry : with_messages_) AddIfUnlisted(entry.first);
    for (const Batch& batch : batches_) {
      for (const CensusRecord& entry : batch.counted_flows) AddSilent(entry, entry.direction, entry.count);
      for (const FlowRecord& flow : batch.flows) {
        if (flow.kind == StartKind::kConnection && !flow.refused) AddSilent(flow.ends, flow.direction, 1);
      }
    }
  }

  // An address that only this host's own programs call, such as a bridge's, means nothing on other hosts.
  void AddIfUnlisted(const Path& path) {
    if (!path.inbound || catalog_.FindHost(path.server, result_.host) != kNoHost) return;
    Path call = path;
    call.inbound = false;
    if (with_messages_.contains(call) || owners_.IsContainers(path.server)) return;
    const Destination to = {.address = path.server, .port = path.server_port, .udp = path.udp};
    const ServiceId service = owners_.ServiceAt(to);
    if (service != kNoService && catalog_.FindService(result_.host, to) == kNoService)
      result_.unlisted_listeners.insert({.service = service, .socket = to});
  }

  // Returns whether the path has messages.
  bool NoteConnections(const Path& path) {
    const auto found = with_messages_.find(path);
    if (found == with_messages_.end()) return false;
    return found->second = true;
  }

  // No census has a container's sockets, but requests that go on without a new connection show them.
  void AddUncountedPools() {
    for (const auto& [record, owner] : lasting_) {
      const Path path = PathOf(*record, false, record->inbound);
      if (with_messages_.at(path)) continue;
      std::bitset<UINT16_MAX + 1> ports;
      for (const Message& request : record->requests) ports[request.connection] = true;
      AddOther(OtherTraffic::Kind::kOpen, path, names_.PartiesOf(path), owner).count += ports.count();
    }
  }

  // An idle connection has no message whose reader could show who is at its port.
  void AddOwnersOfUnlistedPorts() {
    absl::flat_hash_set<std::pair<uint16_t, bool>> called;
    for (const OtherTraffic& other : result_.other) {
      if (other.inbound && other.service == kNoService) called.emplace(other.server_port, other.socket.udp);
    }
    for (size_t batch = 0; batch < batches_.size() && !called.empty(); ++batch) {
      for (uint32_t owner = 1; owner <= batches_[batch].owners.size(); ++owner) {
        for (const ListenerRecord& socket : batches_[batch].owners[owner - 1].listeners) {
          if (called.contains({socket.port, socket.udp}))
            result_.unlisted_servers.insert({owners_.Find(batch, owner), socket.port, socket.udp});
        }
      }
    }
  }

  // New connections that carried no message, such as a load balancer's probes, matter to perimeters. Their
  // owner is not recorded, so the map lists those to a catalogued service at its server, if that has an
  // agent.
  template <typename Ends>
  void AddSilent(const Ends& ends, Direction direction, uint32_t count) {
    ForEachEnd(direction, [&](bool inbound) {
      const Path path = PathOf(ends, false, inbound);
      if (NoteConnections(path)) return;
      const Parties parties = names_.PartiesOf(path);
      if (!inbound && names_.IsProbe(path, parties)) return;
      const auto kind = IsOutside(parties) ? OtherTraffic::Kind::kOutside
                        : inbound          ? OtherTraffic::Kind::kOpen
                                           : OtherTraffic::Kind::kProbe;
      const Caller caller =
          CallerByAddress(path, kind == OtherTraffic::Kind::kProbe ? Doubt::kNoMessage : Doubt::kConfirmed);
      OtherTraffic& traffic = AddOther(kind, path, parties, caller.owner, caller.doubt);
      traffic.count += count;
      traffic.silent += count;
    });
  }

  // Calls `visit` for each end of each run of accepted connections that have one path.
  template <typename Visit>
  void ForEachRun(Visit visit) const {
    for (const Batch& batch : batches_) {
      // Decoded flows come grouped like this.
      const auto route = [](const FlowRecord& flow) {
        return std::tie(flow.ends.server_port, flow.direction, flow.kind, flow.refused, flow.ends.client,
                        flow.ends.server);
      };
      for (auto first = batch.flows.begin(), end = first; first != batch.flows.end(); first = end) {
        while (end != batch.flows.end() && route(*end) == route(*first)) ++end;
        if (first->kind != StartKind::kConnection || first->refused) continue;
        ForEachEnd(first->direction,
                   [&](bool inbound) { visit(std::span(first, end), inbound, batch.header); });
      }
    }
  }

  // With Sensor::kConnections, they are an agent's only channels.
  void AddUndirected() {
    for (const Batch& batch : batches_) {
      for (const ChannelRecord& record : batch.channels) {
        if (DoubtOfChannel(record) != Doubt::kDirection) continue;
        const Path path = PathOf(record, record.udp, record.inbound);
        ++AddOther(OtherTraffic::Kind::kUdp, path, names_.PartiesOf(path), kUnknownOwner, Doubt::kDirection)
              .count;
      }
    }
  }

  void AddConnections() {
    const Unanswered unanswered(batches_);
    ForEachRun([&](std::span<const FlowRecord> flows, bool inbound, const BatchHeader& header) {
      if (!unanswered.Has(flows[0])) {
        return AddConnections(flows, inbound, header,
                              unanswered.MayHave(flows[0]) ? Doubt::kHandshake : Doubt::kConfirmed);
      }
      const Path path = PathOf(flows[0].ends, false, inbound);
      AddOther(OtherTraffic::Kind::kOpen, path, names_.PartiesOf(path), kUnknownOwner, Doubt::kHandshake)
          .count += flows.size();
    });
  }

  void AddConnections(std::span<const FlowRecord> flows, bool inbound, const BatchHeader& header,
                      Doubt doubt) {
    const Path path = PathOf(flows[0].ends, false, inbound);
    const Parties parties = names_.PartiesOf(path);
    if (header.source == Source::kExporter && names_.MayStayOnBridge(path, parties)) {
      AddOther(OtherTraffic::Kind::kProbe, path, parties, kUnknownOwner, Doubt::kName).count += flows.size();
      return;
    }
    if (header.source == Source::kExporter && names_.HostHasLessees()) {
      AddOther(OtherTraffic::Kind::kOpen, path, parties, kUnknownOwner, doubt).count += flows.size();
      return;
    }
    ChannelRecord& record =
        made_.emplace_back(ChannelRecord{.request_count = static_cast<uint32_t>(flows.size())});
    record.requests.reserve(flows.size());
    record.replies.reserve(flows.size());
    // This wraps, so no stored value is undefined.
    const auto offset = [origin = uint64_t{0} + SpanStart(result_.span) + header.clock_error](uint64_t time) {
      return static_cast<Offset>(std::clamp<int64_t>(static_cast<int64_t>(time - origin), -kMinute, kMinute));
    };
    for (const FlowRecord& flow : flows) {
      const Message request = {.at = offset(flow.start),
                               .name = ConnectionName(parties.server, flow.ends.client_port),
                               .connection = flow.ends.client_port};
      record.requests.push_back(request);
      if (flow.duration_us != FlowRecord::kStillOpen) {
        const Offset end = offset(static_cast<uint64_t>(flow.start) + flow.duration_us);
        record.replies.emplace_back(request).at = std::max(end, request.at);
      }
    }
    AddChannel(record, path, parties, kUnknownOwner, {.doubt = doubt});
  }

  // It goes to the service that has the port at the group's address, or else at one of the host's. A
  // subnet's broadcast address is given as 255.255.255.255, so it may be any shared one.
  void AddGroupRequest(const CensusRecord& entry) {
    std::vector<Address> addresses = catalog_.OwnAddresses(result_.host);
    addresses.insert(addresses.begin(), entry.server);
    if (entry.server == Address::FromV4(UINT32_MAX)) {
      for (const ServiceId service : catalog_.ServicesOn(result_.host)) {
        for (const ServiceSocket& socket : catalog_.InstanceSockets(service, result_.host)) {
          if (socket.shared && socket.address.IsV4()) addresses.push_back(socket.address);
        }
      }
    }
    for (const Address& address : addresses) {
      const ServiceId service =
          catalog_.FindService(result_.host, {.address = address, .port = entry.server_port, .udp = true});
      if (service == kNoService) continue;
      result_.other.push_back(
          {.kind = OtherTraffic::Kind::kUdp,
           .inbound = true,
           .service = service,
           .peer = names_.PartiesOf(PathOf(entry, true, true)).client,
           .peer_address = entry.client,
           .server_port = entry.server_port,
           .count = entry.count,
           .socket = UsualSocket(catalog_, result_.host, service, {address, entry.server_port, true}),
           .doubt = Doubt::kToGroup});
      return;
    }
  }

  Doubt DoubtOf(const CensusRecord& record, const Path& path, const Parties& parties, Source source) const {
    if (record.doubt != Doubt::kConfirmed) return record.doubt;
    if (!record.udp) return Doubt::kConfirmed;
    if (source != Source::kExporter) return path.inbound ? Doubt::kConfirmed : Doubt::kOneWay;
    // An exporter sees datagrams before the firewall does, so only a reply shows that they arrived.
    if (!record.answered) return Doubt::kOneWay;
    // A TCP listener doesn't reserve its number, which a UDP client there may have drawn.
    const bool may_be_drawn =
        parties.service != kNoService && IsEphemeralPort(path.server_port) &&
        catalog_.FindServer(result_.host, {path.server, path.server_port}).service == parties.service;
    return may_be_drawn ? Doubt::kDirection : Doubt::kConfirmed;
  }

  void AddCensus() {
    for (size_t batch = 0; batch < batches_.size(); ++batch) {
      for (const CensusRecord& entry : batches_[batch].census) {
        if (CountsFailures(entry, batches_[batch].header.source)) continue;
        if (entry.IsGroupRequest() && batches_[batch].header.source == Source::kAgent) {
          AddGroupRequest(entry);
          continue;
        }
        ForEachEnd(entry.direction, [&](bool inbound) {
          const Path path = PathOf(entry, entry.udp, inbound);
          const bool idle = !NoteConnections(path);
          if (!idle && entry.udp) return;
          const auto kind = entry.udp ? OtherTraffic::Kind::kUdp : OtherTraffic::Kind::kOpen;
          const Parties parties = names_.PartiesOf(path, idle);
          const Doubt doubt = DoubtOf(entry, path, parties, batches_[batch].header.source);
          const bool by_address = entry.owner == 0 && (!entry.udp || IsListedByAddress(parties));
          const Caller caller =
              by_address ? CallerByAddress(path, doubt) : Caller{owners_.Find(batch, entry.owner), doubt};
          AddOther(kind, path, parties, caller.owner, caller.doubt).count += entry.count;
        });
      }
    }
  }

  OtherTraffic& AddOther(OtherTraffic::Kind kind, const Path& path, const Parties& parties, uint32_t owner,
                         Doubt doubt = Doubt::kConfirmed) {
    // Its address would later be taken for the next pod's.
    if (names_.IsToUnnamedPod(path, parties) &&
        (path.inbound || catalog_.ChangesHands(path.server, result_.host)))
      return left_out_;
    AddIfUnlistedSource(path, parties);
    const OtherTraffic traffic = {
        .kind = kind,
        .inbound = path.inbound,
        .service = parties.service,
        .peer = path.inbound ? parties.client : parties.server,
        .peer_address = path.inbound ? path.client : names_.ServerAddress(path, parties),
        .server_port = path.server_port,
        .owner = path.inbound ? kUnknownOwner : owner,
        .socket = names_.SocketOf(path, parties),
        .doubt = names_.WithLeasesDoubt(doubt, path, parties)};
    Path without_own_address = path;
    if (path.inbound) without_own_address.server = traffic.socket.address;
    if (!path.inbound) without_own_address.client = {};
    const auto [entry, added] = other_places_.try_emplace(
        {without_own_address, kind, traffic.service, traffic.owner}, result_.other.size());
    if (added) result_.other.push_back(traffic);
    OtherTraffic& other = result_.other[entry->second];
    other.doubt = Surer(other.doubt, traffic.doubt);
    return other;
  }

  const Catalog& catalog_;
  std::span<const Batch> batches_;
  HostOwners owners_;
  PathNames names_;
  Leads leads_{owners_, batches_};
  HostSpan result_;
  OtherTraffic left_out_;
  std::map<std::tuple<bool, ServiceId, uint32_t>, ChannelDraft> drafts_;  // by direction, service and owner
  std::deque<ChannelRecord> made_;                                        // from connections
  absl::flat_hash_map<Path, bool> with_messages_;  // whether a new or open connection was recorded too
  std::vector<std::pair<const ChannelRecord*, uint32_t>> lasting_;  // TCP for most of the span, with owners
  absl::flat_hash_map<std::tuple<Path, OtherTraffic::Kind, ServiceId, uint32_t>, size_t> other_places_;
};

}  // namespace

HostSpan ResolveHostSpan(const Catalog& catalog, HostId host, SpanId span, std::span<const Batch> batches) {
  return SpanBuilder(catalog, host, span, batches).Build();
}

size_t RequestCount(const HostSpan& span) {
  size_t count = 0;
  for (const Channel& channel : span.channels) count += channel.requests.size();
  return count;
}

}  // namespace ripplemap
