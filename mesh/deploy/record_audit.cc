#include "mesh/deploy/record_audit.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "plumbing/base/clock.h"
#include "plumbing/config/config.h"
#include "roles/collector/client/site_client.h"

namespace ripplemesh {
namespace {

using ripplemap::Micros;
using ripplemap::SiteClient;
using ripplemap::SpanId;
using Listeners = absl::flat_hash_set<std::pair<ripplemap::Address, uint16_t>>;

constexpr Micros kPatience = 30 * ripplemap::kSecond;
constexpr Micros kPollPeriod = 250 * ripplemap::kMillisecond;

Listeners ListenersOf(const Deployment& deployment) {
  Listeners listeners;
  for (const Service& service : deployment.mesh.services) {
    for (const uint32_t host : service.hosts) {
      listeners.emplace(ripplemap::Address::Parse(deployment.host_addresses[host]).value(), service.port);
    }
  }
  return listeners;
}

int64_t CountOpened(const std::vector<ripplemap::Batch>& batches, const Listeners& listeners) {
  int64_t opened = 0;
  for (const ripplemap::Batch& batch : batches) {
    opened += std::ranges::count_if(batch.flows, [&](const ripplemap::FlowRecord& flow) {
      return flow.direction != ripplemap::Direction::kInbound &&
             listeners.contains(std::pair(flow.ends.server, flow.ends.server_port));
    });
  }
  return opened;
}

// Returns false, having read nothing, if some spans are incomplete and `all_or_nothing` is set.
bool AuditHost(SiteClient& site, const Listeners& listeners, SpanId first, SpanId last, bool all_or_nothing,
               Json& agent) {
  std::vector<ripplemap::PieceCopies> pieces;
  int64_t incomplete = last + 1 - first;
  for (SpanId from = first; from <= last; from += SiteClient::kMaxListedSpans) {
    const SpanId end = std::min(from + SiteClient::kMaxListedSpans, last + 1);
    const ripplemap::Listing listing = site.List(from, end, agent["name"]);
    for (const auto& [key, copies] : listing.host_spans) {
      if (copies.state() == ripplemap::SpanState::kComplete) --incomplete;
      pieces.insert(pieces.end(), copies.pieces.begin(), copies.pieces.end());
    }
  }
  if (incomplete > 0 && all_or_nothing) return false;
  int64_t stored = 0;
  for (const auto& piece : pieces) stored += CountOpened(site.ReadPiece(piece), listeners);
  agent["stored_connections"] = stored;
  agent["incomplete_spans"] = incomplete;
  return true;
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
  const Listeners listeners = ListenersOf(deployment);
  const Mesh& mesh = deployment.mesh;
  for (Json& entry : survey) {
    if (entry["role"] != "agent") continue;
    const Host& host = *std::ranges::find(mesh.hosts, entry["name"].get<std::string>(), &Host::name);
    SiteClient site(collectors.at(mesh.sites[host.site]));
    // Records may still be on their way, and a collector may be slow to answer.
    for (bool patient = true; patient; ripplemap::SleepFor(kPollPeriod)) {
      patient = ripplemap::SystemClock().Steady() < deadline;
      try {
        if (AuditHost(site, listeners, ripplemap::SpanOf(from), last, patient, entry)) break;
      } catch (const ripplemap::Error& error) {
        if (!patient) entry["audit_error"] = error.what();
      }
    }
  }
}

}  // namespace ripplemesh
