#include "engine/mapper/shards.h"

#include <algorithm>

#include "engine/mapper/inventory.h"
#include "engine/mapper/planner.h"

namespace ripplemap {
namespace {

void MergeInstance(const pb::InstancePlan& part, pb::InstancePlan& whole) {
  if (part.has_on_requests()) KeepKeener(part.on_requests(), *whole.mutable_on_requests());
  whole.mutable_on_calls()->MergeFrom(part.on_calls());
  auto& rules = *whole.mutable_on_replies();
  for (const pb::InstancePlan::ReplyRule& rule : part.on_replies()) {
    const auto same = std::ranges::find(rules, rule.client_host(), &pb::InstancePlan::ReplyRule::client_host);
    if (same == rules.end()) {
      *rules.Add() = rule;
    } else {
      KeepKeener(rule.rule(), *same->mutable_rule());
    }
  }
}

}  // namespace

std::vector<pb::HostReport> SplitReport(const pb::HostReport& report, uint32_t shards) {
  std::vector<pb::HostReport> parts(shards);
  for (uint32_t index = 0; index < shards; ++index) {
    pb::HostReport& part = parts[index];
    part.set_host(report.host());
    part.set_span(report.span());
    if (report.has_wishes()) part.mutable_wishes();
    if (report.has_origins()) part.mutable_origins();
    if (!report.has_summary()) continue;
    pb::HostSummary& summary = *part.mutable_summary();
    summary.set_spans(report.summary().spans());
    summary.set_tick_us(report.summary().tick_us());
    summary.set_sensor(report.summary().sensor());
    for (const pb::HostSummary::Flow& flow : report.summary().flows()) {
      if (Concerns(flow, report.host(), {.index = index, .count = shards})) *summary.add_flows() = flow;
    }
  }
  for (const pb::Evidence& evidence : report.evidence())
    *parts[FromOf(evidence.claim()) % shards].add_evidence() = evidence;
  for (const pb::HostSummary::Ripple& ripple : report.summary().ripples())
    *parts[FromOf(ripple.claim()) % shards].mutable_summary()->add_ripples() = ripple;
  for (const pb::Wish& wish : report.wishes().list())
    *parts[wish.caller() % shards].mutable_wishes()->add_list() = wish;
  for (const pb::Origin& origin : report.origins().list())
    *parts[origin.caller() % shards].mutable_origins()->add_list() = origin;
  return parts;
}

pb::HostPlan MergePlans(std::span<const pb::HostPlan* const> parts) {
  pb::HostPlan whole = *parts.front();
  auto& instances = *whole.mutable_instances();
  for (const pb::HostPlan* part : parts.subspan(1)) {
    whole.mutable_whole_ports()->MergeFrom(part->whole_ports());
    for (const pb::InstancePlan& instance : part->instances()) {
      const auto same = std::ranges::find(instances, instance.service(), &pb::InstancePlan::service);
      if (same == instances.end()) {
        *instances.Add() = instance;
      } else {
        MergeInstance(instance, *same);
      }
    }
  }
  return whole;
}

pb::Briefing MergeBriefings(std::span<const pb::Briefing* const> parts) {
  pb::Briefing whole;
  for (const pb::Briefing* part : parts) whole.MergeFrom(*part);
  std::sort(whole.mutable_settled()->begin(), whole.mutable_settled()->end());
  return whole;
}

}  // namespace ripplemap
