#include "questions/traffic/named_flows.h"

#include "engine/catalog/pods.h"
#include "engine/mapper/seen/heirs.h"
#include "plumbing/base/error.h"

namespace ripplemap::traffic {

// A span in which the catalog changed is given in parts.
std::string NamedFlows::Lines(const Batch& batch, bool complete) {
  const Catalog* first = catalogs_.At(SpanStart(batch.header.piece.span));
  std::map<const Catalog*, Batch> parts = {{first, batch}};
  parts[first].flows.clear();
  for (const FlowRecord& flow : batch.flows) {
    Batch& part = parts[catalogs_.At(flow.start)];
    part.header = batch.header;
    part.flows.push_back(flow);
  }
  std::string text;
  for (const auto& [catalog, part] : parts) {
    FlowLineOptions options = options_;
    const Micros start = SpanStart(batch.header.piece.span);
    std::optional<Catalog> then;
    options.catalog =
        catalog == nullptr ? nullptr : &then.emplace(catalog->During(start, start + kSpanLength));
    if (options.service != kNoService) {
      if (catalog == nullptr)
        throw Error("--service: the catalog of some of that period is not on record; pass --catalog FILE");
      options.inherits =
          std::bind_front(&NamedFlows::Inherits, this, ViewsAfter(*catalog, batch.header.piece.host));
    }
    text += FlowLines(part, complete, options);
  }
  return text;
}

// A host that one of several catalogs lacks may have an heir there, so only the port counts for it.
std::function<bool(const std::string&, const Destination&, bool)> NamedFlows::Sieve(Micros from) const {
  const Catalog* first = catalogs_.At(from);
  const ServiceId service = options_.service;
  if (first == nullptr || service == kNoService || options_.everything) return nullptr;
  std::vector<const Catalog*> catalogs = catalogs_.After(*first);
  catalogs.push_back(first);
  std::set<uint16_t> ports;
  for (const Catalog* catalog : catalogs) {
    if (catalog->leases()) return nullptr;  // a pod's address may stand for it on any port
    if (service >= catalog->service_count()) continue;
    for (const HostId host : catalog->HostsOf(service)) {
      for (const ServiceSocket& socket : catalog->InstanceSockets(service, host)) ports.insert(socket.port);
    }
  }
  return [=](const std::string& host, const Destination& socket, bool outbound) {
    return ports.contains(socket.port) && std::ranges::any_of(catalogs, [&](const Catalog* catalog) {
             const HostId reporter = catalog->FindHost(host);
             if (reporter == kNoHost)
               return catalogs.size() > 1 ||
                      (outbound && catalog->FindServer(reporter, socket).service == service);
             if (outbound) return catalog->FindServer(reporter, socket).service == service;
             return catalog->FindService(reporter, socket) == service ||
                    HeirOfSocket(*catalog, reporter, socket) == service;
           });
  };
}

std::vector<std::string> NamedFlows::Notes() const {
  const auto name = [&](ServiceId service) { return catalogs_.newest().service(service).name(); };
  std::vector<std::string> notes;
  notes.reserve(left_out_.size() + 1);
  if (inherited_ > 0) {
    notes.push_back(fmt::format(
        "{} of the records are from before {} took over their port, and have the names of that time.",
        inherited_, name(options_.service)));
  }
  for (const auto& [owner, count] : left_out_) {
    notes.push_back(
        fmt::format("{} records from before {} took over their port are left out: see --service {}.", count,
                    name(options_.service), name(owner)));
  }
  return notes;
}

std::vector<NamedFlows::View> NamedFlows::ViewsAfter(const Catalog& catalog, const std::string& host) const {
  std::vector<View> views;
  HostId reporter = catalog.FindHost(host);
  for (const Catalog* later : catalogs_.After(catalog)) {
    HostId heir = later->FindHost(host);
    if (heir == kNoHost && reporter < later->host_count()) heir = HeirOfHost(*later, reporter);
    if (heir != kNoHost) reporter = heir;
    views.push_back({.catalog = later, .reporter = heir});
  }
  return views;
}

bool NamedFlows::IsListed(ServiceId service) const {
  return service < catalogs_.newest().service_count() && !catalogs_.newest().service(service).retired();
}

bool NamedFlows::Inherits(const std::vector<View>& views, ServiceId then, const Endpoints& ends,
                          Direction direction, bool udp) {
  const Destination to = {.address = ends.server, .port = ends.server_port, .udp = udp};
  if (!views.empty() && IsPodAddress(*views.back().catalog, to.address, views.back().reporter)) return false;
  ServiceId owner = then;
  for (const View& view : views) {
    const ServiceId next = direction == Direction::kOutbound
                               ? view.catalog->FindServer(view.reporter, to).service
                               : HeirOfSocket(*view.catalog, view.reporter, to);
    if (!IsListed(owner)) owner = next;
    if (next != options_.service) continue;
    ++(owner == next ? inherited_ : left_out_[owner]);
    return owner == next;
  }
  return false;
}

}  // namespace ripplemap::traffic
