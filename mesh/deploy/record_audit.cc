#include "mesh/deploy/record_audit.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "clients/collector/site_client.h"
#include "plumbing/base/clock.h"
#include "plumbing/config/config.h"

namespace ripplemesh {
namespace {

using ripplemap::Micros;
using ripplemap::SiteClient;
using ripplemap::SpanId;
using Ports = absl::flat_hash_set<uint16_t>;

constexpr Micros kPatience = 15 * ripplemap::kSecond;
constexpr Micros kPollPeriod = 3 * ripplemap::kSecond;

Ports PortsOf(const Mesh& mesh) {
  Ports ports;
  for (const Service& service : mesh.services) ports.insert(service.port);
  return ports;
}

// Returns the host's pieces, and notes how many of its spans are incomplete.
std::vector<ripplemap::PieceCopies> ListPieces(SiteClient& site, SpanId first, SpanId last, Json& agent) {
  std::vector<ripplemap::PieceCopies> pieces;
  int64_t incomplete = last + 1 - first;
  for (SpanId from = first; from <= last; from += SiteClient::kMaxListedSpans) {
    const SpanId end = std::min(from + SiteClient::kMaxListedSpans, last + 1);
    const ripplemap::Listing listing = site.List(from, end, std::vector<std::string>{agent["name"]});
    for (const auto& [key, copies] : listing.host_spans) {
      if (copies.state() == ripplemap::SpanState::kComplete) --incomplete;
      pieces.insert(pieces.end(), copies.pieces.begin(), copies.pieces.end());
    }
  }
  agent["incomplete_spans"] = incomplete;
  return pieces;
}

void CountStored(SiteClient& site, const std::vector<ripplemap::PieceCopies>& pieces, const Ports& ports,
                 Json& agent) {
  int64_t connections = 0;
  int64_t requests = 0;
  for (const ripplemap::PieceCopies& piece : pieces) {
    for (const ripplemap::Batch& batch : site.ReadPiece(piece)) {
      connections += std::ranges::count_if(batch.flows, [&](const ripplemap::FlowRecord& flow) {
        return flow.direction != ripplemap::Direction::kInbound && ports.contains(flow.ends.server_port);
      });
      for (const ripplemap::ChannelRecord& channel : batch.channels) {
        if (!channel.inbound && ports.contains(channel.server_port)) requests += channel.request_count;
      }
    }
  }
  agent["stored_connections"] = connections;
  agent["stored_requests"] = requests;
}

}  // namespace

void AuditRecords(const Deployment& deployment, const std::filesystem::path& client_config, Micros from,
                  Micros until, Json& survey) {
  const SpanId last = ripplemap::SpanOf(until);
  const Micros sealed = ripplemap::SpanStart(last + 1) + ripplemap::kSealGrace;
  ripplemap::SleepFor(sealed - ripplemap::SystemClock().Now());
  const Micros deadline = ripplemap::SystemClock().Steady() + kPatience;

  const ripplemap::pb::Config config = ripplemap::LoadConfig(client_config);
  auto collectors = ripplemap::DialCollectors(config, ripplemap::LoadCredentials(config.tls()));
  const Mesh& mesh = deployment.mesh;
  const Ports ports = PortsOf(mesh);
  for (Json& entry : survey) {
    if (entry["role"] != "agent") continue;
    const auto host = std::ranges::find(mesh.hosts, entry["name"].get<std::string>(), &Host::name);
    if (host->exported) continue;  // whose last records come long after the traffic
    SiteClient site(collectors.at(mesh.sites[host->site]));
    // Records may still be on their way, and a collector may be slow to answer.
    for (bool patient = true; patient; ripplemap::SleepFor(kPollPeriod)) {
      patient = ripplemap::SystemClock().Steady() < deadline;
      try {
        const auto pieces = ListPieces(site, ripplemap::SpanOf(from), last, entry);
        if (patient && entry["incomplete_spans"] > 0) continue;
        if (deployment.IsAudited(host - mesh.hosts.begin())) CountStored(site, pieces, ports, entry);
        break;
      } catch (const ripplemap::Error& error) {
        if (!patient) entry["audit_error"] = error.what();
      }
    }
  }
}

}  // namespace ripplemesh
