#include "roles/collector/server/agent_table.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr Micros kForgetAfter = kHour;
constexpr Micros kReportingWithin = 3 * kSecond;
// Agents send twice a second, so one that has gone deaf may be acknowledged for another 0.5 s. This leaves
// the leader 0.6 s to ask and to send new plans, within the promised 2 s.
constexpr Micros kServedFor = 900 * kMillisecond;
constexpr size_t kMaxOpenSpans = 16;

}  // namespace

void AgentTable::Note(const std::string& host, pb::AgentHealth* health, const Batches& batches) {
  const std::scoped_lock lock(mutex_);
  Agent& agent = agents_[host];
  agent.heard_at = clock_.Steady();
  if (health != nullptr) {
    overruns_.Note(host, *health);
    agent.state.mutable_health()->Swap(health);
  }
  for (const CheckedBatch& batch : *batches) Count(batch.summary, agent);
}

void AgentTable::NoteLed(const std::string& host, uint64_t first_fence) {
  const std::scoped_lock lock(mutex_);
  led_host_ = host;
  if (first_fence != 0 && (earliest_fence_ == 0 || first_fence < earliest_fence_))
    earliest_fence_ = first_fence;
}

void AgentTable::NoteServed(const std::string& host) {
  const std::scoped_lock lock(mutex_);
  agents_[host].served_until = clock_.Steady() + kServedFor;
}

pb::CollectorState::Hosts AgentTable::ServedHosts() const {
  const std::scoped_lock lock(mutex_);
  const Micros now = clock_.Steady();
  pb::CollectorState::Hosts served;
  for (const auto& [host, agent] : agents_) {
    if (now < agent.served_until) served.add_names(host);
  }
  return served;
}

std::string AgentTable::led_host() const {
  const std::scoped_lock lock(mutex_);
  return led_host_;
}

std::optional<Micros> AgentTable::UnacknowledgedFor() const {
  const Micros last = acknowledged_at_;
  return last == 0 ? std::nullopt : std::optional(clock_.Steady() - last);
}

void AgentTable::Count(const BatchSummary& batch, Agent& agent) {
  const SpanId span = batch.header.piece.span;
  const uint64_t records = agent.open_spans[span] += batch.records();
  if (batch.header.seal) {
    agent.state.set_last_sealed_span(span);
    agent.state.set_records_per_s(static_cast<double>(records) * kSecond / kSpanLength);
    agent.open_spans.erase(span);
  }
  if (agent.open_spans.size() > kMaxOpenSpans) agent.open_spans.erase(agent.open_spans.begin());
}

pb::AgentsReply AgentTable::List() {
  const std::scoped_lock lock(mutex_);
  const Micros now = clock_.Steady();
  absl::erase_if(agents_, [&](const auto& entry) { return now - entry.second.heard_at > kForgetAfter; });
  pb::AgentsReply reply;
  *reply.mutable_overruns() = overruns_.List();
  for (const auto& [host, agent] : agents_) {
    pb::AgentState& state = *reply.add_agents() = agent.state;
    state.set_host(host);
    state.set_silent_for_us(now - agent.heard_at);
  }
  return reply;
}

int AgentTable::CountReporting() const {
  const std::scoped_lock lock(mutex_);
  const Micros since = clock_.Steady() - kReportingWithin;
  return std::count_if(agents_.begin(), agents_.end(),
                       [&](const auto& entry) { return entry.second.heard_at > since; });
}

}  // namespace ripplemap
