#include "mesh/faults/watch/wire_tap.h"

#include <net/if.h>

#include <algorithm>
#include <array>

#include "mesh/faults/watch/read_back.h"
#include "mesh/faults/watch/recovery.h"
#include "mesh/lab/network.h"
#include "mesh/process/wire.h"
#include "plumbing/base/error.h"

namespace ripplemesh {
namespace {

constexpr int kLoopback = 1;

// Whether callers may hold its exchanges.
bool IsAgentless(const Host& host, const std::string& disowned) {
  return !host.agent || host.name == disowned;
}

std::map<uint16_t, WireAudit::Protocol> ProtocolsOn(const Deployment& deployment, size_t host,
                                                    const std::string& agentless) {
  std::map<uint16_t, WireAudit::Protocol> protocols;
  const auto is_audited = [&](uint32_t on) {
    return on == host || IsAgentless(deployment.mesh.hosts[on], agentless);
  };
  for (const Service& service : deployment.mesh.services) {
    if (std::ranges::none_of(service.hosts, is_audited)) continue;
    const bool udp = deployment.udp_services.contains(service.name);
    protocols[service.port] = {
        .request_bytes = static_cast<uint32_t>(udp ? sizeof(Datagram) : sizeof(Request)),
        .handshake_turns = static_cast<uint32_t>(service.handshake_turns)};
  }
  return protocols;
}

}  // namespace

WireTap::WireTap(const Deployment& deployment, size_t host, const std::string& interface, bool contained,
                 const std::string& agentless)
    : position_(host),
      host_(deployment.mesh.hosts[host].name),
      site_(deployment.mesh.sites[deployment.mesh.hosts[host].site]),
      address_(ripplemap::Address::Parse(deployment.host_addresses[host]).value()),
      contained_(contained),
      agent_records_(deployment.mesh.hosts[host].agent && !deployment.mesh.hosts[host].exported),
      audit_(ProtocolsOn(deployment, host, agentless)) {
  const auto ifindex = static_cast<int>(if_nametoindex(interface.c_str()));
  if (ifindex == 0) throw ripplemap::Error("there is no interface {}", interface);
  devices_ = {{kLoopback, Device::kWire}, {ifindex, Device::kWire}};
  for (const Service& service : deployment.mesh.services) {
    ports_.insert(service.port);
    for (const uint32_t on : service.hosts) {
      if (on == host || !IsAgentless(deployment.mesh.hosts[on], agentless)) continue;
      agentless_[{ripplemap::Address::Parse(deployment.host_addresses[on]).value(), service.port}] =
          service.name;
    }
    if (std::ranges::count(service.hosts, host) == 0) continue;
    own_services_[service.port] = service.name;
    if (!service.multiplex && service.handshake_turns == 0) counted_ports_.insert(service.port);
  }
  if (ports_.empty()) throw ripplemap::Error("the mesh has no service to watch");
  senders_.emplace(ifindex);
  // A filter that named thousands of ports would not fit in the kernel.
  capture_.emplace(fmt::format("portrange {}-{}", *ports_.begin(), *ports_.rbegin()),
                   [this](const Segment& segment) { Add(segment); });
}

// The containers start after the capture does.
WireTap::Device WireTap::DeviceOf(int ifindex) {
  const auto [device, is_new] = devices_.try_emplace(ifindex, Device::kDetour);
  std::array<char, IF_NAMESIZE> buffer{};
  if (is_new && contained_ && if_indextoname(ifindex, buffer.data()) != nullptr) {
    const std::string_view name = buffer.data();
    if (name.starts_with("veth")) device->second = Device::kContainer;
    if (name == "docker0") device->second = Device::kBridge;
  }
  return device->second;
}

// A call between two containers of one host never comes to the wire. It has one record, with the published
// port as its server. Its SYN is seen again at the callee, where it has the bridge's address.
void WireTap::AddSyn(Device device, Segment syn) {
  if (device == Device::kContainer && IsContainerAddress(syn.from.address)) {
    if (syn.to.address != address_) return;
  } else if (device != Device::kWire) {
    return;
  }
  spans_.Add(syn);
}

void WireTap::Add(const Segment& segment) {
  if (!ports_.contains(segment.from.port) && !ports_.contains(segment.to.port)) return;
  const Device device = DeviceOf(segment.ifindex);
  if (device == Device::kDetour) return audit_.AddDetour(segment);
  if (segment.syn && !segment.ack) AddSyn(device, segment);
  if (device != (contained_ ? Device::kContainer : Device::kWire)) return;
  const auto is_own = [this](const SocketName& end) {
    return (contained_ ? IsContainerAddress(end.address) : end.address == address_) &&
           own_services_.contains(end.port);
  };
  const auto is_audited = [&](const SocketName& end) { return is_own(end) || agentless_.contains(end); };
  if (is_audited(segment.from) || is_audited(segment.to)) audit_.AddFromWire(segment);
  if (segment.payload_bytes == 0) return;
  if (is_own(segment.to) && counted_ports_.contains(segment.to.port)) spans_.AddRequest(segment);
  if (is_own(segment.from)) spans_.AddReply(segment);
}

void WireTap::RecordSpans(const Access& access, HistoryWriter& history) {
  std::vector<history::WireSpan> wire = spans_.Take(host_, capture_->stays());
  std::set<ripplemap::SpanId> numbers;
  for (const history::WireSpan& span : wire) numbers.insert(span.span());
  std::vector<history::CompleteSpan> recorded;
  AwaitRecovery(history, [&] {
    recorded = ReadCompleteSpans(access.Collectors().at(site_), host_, numbers,
                                 {.of_connections = ports_, .of_requests = counted_ports_});
  });
  CancelMatches(wire, recorded);
  for (const auto& span : wire) history.Add([&](Event& event) { *event.mutable_wire_span() = span; });
  for (const auto& span : recorded) history.Add([&](Event& event) { *event.mutable_complete_span() = span; });
}

std::vector<TappedHold> WireTap::Finish(const std::vector<Stall>& stalls, const Access& access,
                                        HistoryWriter& history) {
  const uint64_t dropped = capture_->Finish();
  auto senders = senders_->Finish();
  if (agent_records_) RecordSpans(access, history);
  const WireReport report = audit_.Report(stalls);
  std::vector<TappedHold> holds;
  for (const WireHold& hold : report.holds) {
    history::Hold& entry = holds.emplace_back(TappedHold{.host = position_, .wire = hold}).entry;
    entry.set_host(host_);
    entry.set_reply(hold.reply);
    entry.set_udp(hold.udp);
    entry.set_requested(hold.requested);
    entry.set_from(hold.from);
    entry.set_until(hold.until);
    entry.set_stalled(hold.stalled);
    if (hold.stalled > 0 && HasSecondCpu())
      entry.set_rescuable(hold.stalled -
                          StalledDespiteWatchdog(stalls, hold, senders[hold.entered + hold.clock_step]));
    if (hold.payer) {
      entry.set_service(agentless_.contains(*hold.payer) ? agentless_.at(*hold.payer)
                                                         : own_services_.at(hold.payer->port));
    }
    entry.set_share(hold.share);
  }
  history.Add([&](Event& event) {
    history::WireTotals& totals = *event.mutable_wire_totals();
    totals.set_host(host_);
    totals.set_requests(report.requests);
    totals.set_over_budget(report.over_budget);
    totals.set_held_twice(report.held_twice);
    totals.set_stranded(report.stranded);
    totals.set_dropped_by_capture(dropped);
  });
  return holds;
}

}  // namespace ripplemesh
