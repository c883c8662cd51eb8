#include "questions/source/current_rates.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "engine/catalog/transport.h"

namespace ripplemap {
namespace {

std::string NameOf(const pb::Unexplained& entry) {
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}", entry.host(), entry.client_address(), entry.from(),
                     entry.to(), entry.server_address(), entry.port(), IsUdp(entry.transport()),
                     fmt::join(entry.candidates(), "\t"), entry.owner());
}

void CopyFewCalls(const auto& from, auto& to) {
  to.clear_few_calls();
  if (from.has_few_calls()) *to.mutable_few_calls() = from.few_calls();
}

void CopyRate(const pb::Edge& from, pb::Edge& to) {
  to.set_calls_per_s(from.calls_per_s());
  to.set_calls_per_request(from.calls_per_request());
  CopyFewCalls(from, to);
  to.clear_calls_range();
  if (from.has_calls_range()) *to.mutable_calls_range() = from.calls_range();
}

void ApplyToEdges(const pb::Map& rates, pb::Map& map) {
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, const pb::Edge*> calls;
  for (const pb::Edge& edge : rates.edges()) calls[{edge.from(), edge.to()}] = &edge;
  for (pb::Edge& edge : *map.mutable_edges()) {
    const auto found = edge.kind() == "calls" ? calls.find({edge.from(), edge.to()}) : calls.end();
    if (found != calls.end()) CopyRate(*found->second, edge);
  }
}

void ApplyToSeenCalls(const pb::Map& rates, pb::Map& map) {
  const auto rate = [](const pb::Unexplained& entry) {
    return std::pair(entry.requests_per_s(), entry.connections_per_s());
  };
  absl::flat_hash_map<std::string, const pb::Unexplained*> seen;
  for (const pb::Unexplained& entry : rates.unexplained()) {
    const pb::Unexplained*& busiest = seen[NameOf(entry)];
    if (busiest == nullptr || rate(*busiest) < rate(entry)) busiest = &entry;
  }
  for (pb::Unexplained& entry : *map.mutable_unexplained()) {
    const auto found = seen.find(NameOf(entry));
    if (found == seen.end()) continue;
    entry.set_requests_per_s(found->second->requests_per_s());
    if (entry.open_connections() == 0) entry.set_connections_per_s(found->second->connections_per_s());
    CopyFewCalls(*found->second, entry);
    entry.clear_requests_range();
    if (found->second->has_requests_range())
      *entry.mutable_requests_range() = found->second->requests_range();
  }
}

}  // namespace

pb::Map RatesOf(const pb::Map& section) {
  pb::Map rates;
  *rates.mutable_requests_per_s() = section.requests_per_s();
  *rates.mutable_request_ranges() = section.request_ranges();
  *rates.mutable_open_tests() = section.open_tests();
  for (const pb::Edge& edge : section.edges()) {
    if (edge.kind() != "calls") continue;
    pb::Edge& call = *rates.add_edges();
    call.set_from(edge.from());
    call.set_to(edge.to());
    CopyRate(edge, call);
  }
  for (const pb::Unexplained& entry : section.unexplained())
    (*rates.add_unexplained() = entry).clear_remedy();
  return rates;
}

void ApplyRates(const pb::Map& rates, pb::Map& section) {
  for (auto& [service, rate] : *section.mutable_requests_per_s()) {
    const auto found = rates.requests_per_s().find(service);
    if (found == rates.requests_per_s().end()) continue;
    rate = found->second;
    section.mutable_request_ranges()->erase(service);
    if (rates.request_ranges().contains(service))
      (*section.mutable_request_ranges())[service] = rates.request_ranges().at(service);
  }
  *section.mutable_open_tests() = rates.open_tests();
  ApplyToEdges(rates, section);
  ApplyToSeenCalls(rates, section);
}

void ForgetRates(pb::Map& section) {
  for (auto& [service, rate] : *section.mutable_requests_per_s()) rate = 0;
  section.clear_request_ranges();
  for (pb::Edge& edge : *section.mutable_edges()) {
    edge.clear_calls_per_s();
    edge.clear_few_calls();
    edge.clear_calls_range();
  }
  for (pb::Unexplained& entry : *section.mutable_unexplained()) {
    entry.clear_requests_per_s();
    entry.clear_connections_per_s();
    entry.clear_few_calls();
    entry.clear_requests_range();
  }
}

}  // namespace ripplemap
