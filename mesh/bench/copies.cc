#include "mesh/bench/copies.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "engine/catalog/catalog.h"
#include "engine/health/exchanges.h"
#include "engine/span/channel_key.h"
#include "engine/span/claim_key.h"
#include "mesh/model/mesh_catalog.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr uint32_t kCalledAcrossOneIn = 4;

// Moves the IDs in the reports of one copy.
class Renumbering {
 public:
  Renumbering(const pb::Catalog& original, uint32_t copies, uint32_t copy)
      : original_(original), copies_(copies), copy_(copy) {}

  void Apply(pb::HostReport& report) const {
    const std::string& host = original_.hosts(static_cast<int>(report.host())).name();
    report.set_host(HostIn(copy_, report.host()));
    for (pb::Evidence& evidence : *report.mutable_evidence()) Apply(evidence);
    if (report.has_sightings()) {
      for (pb::HostSummary::Flow& flow : *report.mutable_sightings()->mutable_flows()) Apply(flow);
    }
    if (report.has_summary()) {
      for (pb::HostSummary::Flow& flow : *report.mutable_summary()->mutable_flows()) Apply(flow);
    }
    for (pb::Relay& relay : *report.mutable_relays()) {
      relay.set_server(HostIn(CopyCalled(relay.service()), relay.server()));
      relay.set_service(Moved(relay.service(), false));
    }
    if (report.has_calls()) Apply(*report.mutable_calls());
    if (report.has_health()) {
      for (pb::EdgeCounts& edge : *report.mutable_health()->mutable_edges()) {
        edge.set_caller(Moved(edge.caller(), true));
        edge.set_callee(Moved(edge.callee(), false));
      }
    }
    if (report.has_window()) {
      for (pb::Window::Edge& edge : *report.mutable_window()->mutable_edges()) {
        if (edge.caller() != kOutsideClients) edge.set_caller(Moved(edge.caller(), true));
        edge.set_callee(Moved(edge.callee(), false));
      }
    }
    if (report.has_wishes()) {
      for (pb::Wish& wish : *report.mutable_wishes()->mutable_list()) Apply(wish, host);
    }
  }

 private:
  static uint32_t Step(ServiceId callee) { return callee % kCalledAcrossOneIn == 0 ? 1 : 0; }
  uint32_t CopyCalled(ServiceId callee) const { return (copy_ + Step(callee)) % copies_; }
  uint32_t CopyCalling(ServiceId callee) const { return (copy_ + copies_ - Step(callee)) % copies_; }

  HostId HostIn(uint32_t copy, HostId host) const {
    return host == kNoHost ? host : host + copy * original_.hosts_size();
  }
  ServiceId ServiceIn(uint32_t copy, ServiceId service) const {
    return service == kNoService ? service : service + copy * original_.services_size();
  }
  ServiceId Moved(ServiceId service, bool own) const {
    return ServiceIn(own ? copy_ : CopyCalled(service), service);
  }
  ChannelKey MovedKey(ChannelKey key) const {
    return KeyOf(Moved(ServiceOf(key), IsInbound(key)), IsInbound(key));
  }

  ClaimKey MovedClaim(ClaimKey claim) const {
    return ClaimOf(Moved(FromOf(claim), true), KindOf(claim), Moved(ToOf(claim), false));
  }

  void Apply(pb::Evidence& evidence) const {
    evidence.set_claim(MovedClaim(evidence.claim()));
    evidence.set_input(MovedKey(evidence.input()));
    evidence.set_output(MovedKey(evidence.output()));
    for (pb::Evidence::Step& step : *evidence.mutable_steps()) step.set_service(Moved(step.service(), false));
  }

  void Apply(pb::HostSummary::Flow& flow) const {
    for (HostId& client : *flow.mutable_clients()) client = HostIn(CopyCalling(flow.service()), client);
    flow.set_service(Moved(flow.service(), flow.inbound()));
    if (!flow.has_owner()) return;
    for (ServiceId& service : *flow.mutable_owner()->mutable_services()) service = Moved(service, true);
  }

  void Apply(pb::HostCalls& told) const {
    for (pb::HostCalls::Calls& calls : *told.mutable_calls()) {
      for (ServiceId& caller : *calls.mutable_callers()) caller = Moved(caller, true);
      for (ServiceId& callee : *calls.mutable_callees()) callee = Moved(callee, false);
    }
    for (pb::HostCalls::Instance& instance : *told.mutable_instances()) {
      const uint32_t calling = CopyCalling(instance.service());
      for (HostId& host : *instance.mutable_clients()) host = HostIn(calling, host);
      for (pb::HostCalls::Sample& sample : *instance.mutable_samples()) {
        sample.set_client(HostIn(calling, sample.client()));
        for (pb::HostCalls::Sample::Calls& calls : *sample.mutable_calls())
          calls.set_callee(Moved(calls.callee(), false));
      }
      instance.set_service(Moved(instance.service(), true));
    }
  }

  void Apply(pb::Wish& wish, const std::string& host) const {
    const auto& hosts = original_.services(static_cast<int>(wish.service())).hosts();
    const bool relays = wish.kind() == pb::Wish::RELAYS;
    const bool own = relays || wish.kind() == pb::Wish::ON_REQUESTS || wish.kind() == pb::Wish::OWN_CALLS ||
                     wish.kind() == pb::Wish::RECORDING ||
                     (wish.kind() == pb::Wish::WHOLE_RECORDS && std::ranges::count(hosts, host) > 0);
    for (HostId& server : *wish.mutable_servers())
      server = HostIn(relays ? CopyCalling(wish.service()) : CopyCalled(wish.service()), server);
    wish.set_service(Moved(wish.service(), own));
    wish.set_caller(Moved(wish.caller(), true));
  }

  const pb::Catalog& original_;
  uint32_t copies_;
  uint32_t copy_;
};

std::string NameIn(uint32_t copy, const std::string& name) { return fmt::format("{}-{}", name, copy); }

}  // namespace

pb::Catalog Copies::Catalog() const {
  pb::Catalog all;
  all.set_version(original_.version());
  for (uint32_t copy = 0; copy < count_; ++copy) {
    for (pb::Catalog::Host host : original_.hosts()) {
      host.set_name(NameIn(copy, host.name()));
      host.set_addresses(0, NumberedAddress(all.hosts_size()).front());
      *all.add_hosts() = std::move(host);
    }
    for (pb::Catalog::Service service : original_.services()) {
      service.set_name(NameIn(copy, service.name()));
      for (std::string& host : *service.mutable_hosts()) host = NameIn(copy, host);
      *all.add_services() = std::move(service);
    }
  }
  return all;
}

pb::HostReport Copies::ReportIn(uint32_t copy, pb::HostReport report) const {
  Renumbering(original_, count_, copy).Apply(report);
  return report;
}

}  // namespace ripplemesh::bench
