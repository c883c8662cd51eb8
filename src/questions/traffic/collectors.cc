#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "formats/sums/host_sum.h"
#include "plumbing/tasks/in_parallel.h"
#include "questions/traffic/sources.h"

namespace ripplemap::traffic {
namespace {

void AddEnds(const HostSum::Key& key, uint32_t facts, Host& host) {
  const bool would_show = (facts & HostSum::kWouldShow) != 0;
  if (key.direction != Direction::kOutbound) {
    End& end = host.ends[key.server];
    end.peers[key.client] |= would_show;
    end.used_by_host = true;
  }
  if (key.direction == Direction::kInbound) return;
  End& end = host.ends[key.client];
  end.peers[key.server] |= would_show;
  end.used_by_host |= (facts & HostSum::kByHost) != 0;
  end.used_by_container |= (facts & HostSum::kByContainer) != 0;
}

bool TookPart(const HostSum::Row& row) {
  return (row.facts & HostSum::kCall) != 0 &&
         (row.connections > 0 || (row.facts & (HostSum::kOpen | HostSum::kMessages)) != 0);
}

void AddToHost(const HostSum& sum, Host& host) {
  host.spans.Add(sum.spans);
  for (const auto& [port, spans] : sum.spans_called) host.spans_called[port].Add(spans);
  for (const auto& [owner, calls] : sum.owners) {
    host.owners.insert(owner);
    if (calls) host.callers.insert(owner);
    for (const ListenerRecord& listener : owner.listeners) {
      if (listener.port == 0) host.guests.insert(listener.address);
    }
  }
  for (const auto& [inner, published] : sum.proxied)
    host.proxied[inner].insert(published.begin(), published.end());
  for (const auto& [key, row] : sum.rows) {
    const Destination to = {key.server, key.port, key.udp};
    if ((row.facts & HostSum::kCall) != 0) AddEnds(key, row.facts, host);
    if ((row.facts & HostSum::kOwnAddress) != 0) host.own.insert(key.server);
    if ((row.facts & HostSum::kDelivered) != 0) host.delivered.insert(to);
    if (TookPart(row) && key.direction != Direction::kOutbound) host.served.insert(to);
  }
}

void AddChannels(const std::string& host, Source source, const HostSum::Key& key, const HostSum::Row& row,
                 bool has_connections, Traffic& traffic) {
  const bool outbound = key.direction == Direction::kOutbound;
  const auto count_of = [&](bool pooled) -> uint64_t& {
    const Channel channel = {key.client, key.server, key.port, pooled, key.udp};
    if (TookPart(row)) {  // a group's address is no host's
      Recorders& recorders = traffic.recorders[channel];
      (outbound ? recorders.clients : recorders.servers).insert(host);
      recorders.first = std::min(recorders.first, row.first);
      recorders.last = std::max(recorders.last, row.last);
    }
    return (outbound ? traffic.outbound : traffic.connections)[channel];
  };
  const auto raise = [](uint64_t& count, uint64_t least) { count = std::max(count, least); };
  if (row.connections > 0) count_of(false) += row.connections;
  if ((row.facts & HostSum::kOpen) != 0) raise(count_of(!key.udp), row.most_open);
  // Messages tell of a connection that is too old for the period and too young for the census.
  if ((row.facts & HostSum::kMessages) != 0 && row.connections == 0 && row.most_open == 0)
    raise(count_of(!key.udp && !has_connections), has_connections ? 0 : 1);
  const Address& own = outbound ? key.client : key.server;
  if (TookPart(row) && !own.IsLoopback())
    (outbound || source != Source::kExporter ? traffic.reporters : traffic.possible_servers)[own].insert(
        host);
}

void AddSum(const std::string& site, const std::string& name, Source source, const HostSum& sum,
            Traffic& traffic) {
  Host& host = traffic.hosts[name];
  host.site = site;
  AddToHost(sum, host);
  for (const auto& [key, row] : sum.rows) {
    // A connection within the host has one record, and its messages have one for each end.
    HostSum::Key local = key;
    local.direction = Direction::kLocal;
    const auto both = key.direction == Direction::kInbound ? sum.rows.find(local) : sum.rows.end();
    AddChannels(name, source, key, row, both != sum.rows.end() && both->second.connections > 0, traffic);
  }
}

}  // namespace

void AddBatch(const std::string& site, const Batch& batch, Traffic& traffic) {
  HostSum sum;
  sum.Add(batch);
  AddSum(site, batch.header.piece.host, batch.header.source, sum, traffic);
}

Traffic ReadCollectors(const std::map<std::string, CollectorSet>& sites, Micros from, Micros until) {
  Traffic traffic;
  std::mutex mutex;  // guards `traffic`
  const std::vector<std::pair<std::string, CollectorSet>> listed(sites.begin(), sites.end());
  std::vector<FlowQueryReport> reports(listed.size());
  InParallel(listed.size(), std::max<size_t>(listed.size(), 1), [&](size_t i) {
    const auto add = [&](const std::string& host, Source source, const HostSum& sum) {
      const std::scoped_lock lock(mutex);
      AddSum(listed[i].first, host, source, sum, traffic);
    };
    reports[i] = SumFlows(listed[i].first, listed[i].second, {.from = from, .until = until}, add);
  });
  for (size_t i = 0; i < listed.size(); ++i) {
    const FlowQueryReport& report = reports[i];
    traffic.gaps.insert(traffic.gaps.end(), report.notes.begin(), report.notes.end());
    if (report.incomplete_pieces == 0) continue;
    traffic.gaps.push_back(fmt::format("{} of the {} spans that hosts recorded in {} may lack some flows.",
                                       report.incomplete_pieces, report.pieces, listed[i].first));
  }
  return traffic;
}

}  // namespace ripplemap::traffic
