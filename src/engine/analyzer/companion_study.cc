#include "engine/analyzer/companion_study.h"

#include <cmath>

namespace ripplemap {
namespace {

constexpr size_t kLeadsOfAStep = 2;
constexpr float kLeastCallsToLead = 0.25F;  // of those of the step's busiest link
constexpr float kMostLeadWeight = 0.99F;

}  // namespace

// A step's proved calls lead its others in. The last to start are best, since they vouch for more.
CompanionStudy::CompanionStudy(const Timeline& timeline, const HostFacts& facts, ServiceModel& model,
                               EvidenceBook& book)
    : scene_{timeline, facts}, model_(model), book_(book) {
  for (const Step& step : model.steps()) {
    std::vector<const Link*> proved;
    float most_calls = 0;
    bool open = false;
    for (const Link& link : step.links()) {
      if (!link.leads_on() || link.law().broad()) continue;
      most_calls = std::max(most_calls, link.calls_per_anchor());
      if (book.Wants(model.service(), facts.channels.service(link.channel()))) {
        open = true;
      } else if (link.trusted()) {
        proved.push_back(&link);
      }
    }
    if (!open) continue;
    std::erase_if(
        proved, [&](const Link* link) { return link->calls_per_anchor() < kLeastCallsToLead * most_calls; });
    std::ranges::stable_sort(proved, {}, [](const Link* link) { return -link->law().mean(); });
    proved.resize(std::min(proved.size(), kLeadsOfAStep));
    leading_.insert(leading_.end(), proved.begin(), proved.end());
  }
}

void CompanionStudy::CountRequest(const Request& request) {
  ++requests_;
  slot_ = request.service;
  led_.clear();
}

void CompanionStudy::ReadAwaited(const Request& request, const Retrace& trace, const Trace& forwards,
                                 float sign) {
  for (const Retrace::Find& hop : trace.path) {
    // A repeat is made alone.
    if (!hop.sole || (hop.before != nullptr && hop.before->channel == hop.call->channel)) continue;
    const bool own =
        hop.link->trust.trusted() || (hop.link->passable() && forwards.Reaches(*hop.call, /*narrowly=*/true));
    AddLead({&request, hop.call, sign * hop.weight, hop.before == nullptr ? kNever : hop.before->end},
            hop.trusted && hop.link->peaked && own);
  }
}

void CompanionStudy::ReadStop(const Request& request, const Trace::Stop& from, const Trace::Stop& stop,
                              float sign) {
  if (!stop.clear || !stop.sole || !stop.narrow || std::ranges::count(leading_, stop.link) == 0) return;
  // A client on this host may have made the earlier call, together with the request.
  if (from.call != nullptr && (request.local || from.call->channel == stop.call->channel)) return;
  AddLead({&request, stop.call, sign * stop.weight, from.call == nullptr ? kNever : from.time}, stop.trusted);
}

void CompanionStudy::AddLead(const Companions::Lead& lead, bool proved) {
  if (lead.weight > 0) {
    if (std::ranges::count(led_, lead.call->tag) != 0) return;
    led_.push_back(lead.call->tag);
  }
  model_.companions().Count(lead, scene_);
  if (!proved) return;
  const float score =
      std::copysign(std::log1p(-std::min(std::abs(lead.weight), kMostLeadWeight)), lead.weight);
  const ServiceId led_by = scene_.facts.channels.service(lead.call->channel);
  model_.companions().Score(*lead.request, *lead.call, scene_, [&](Slot channel, float beside, bool ahead) {
    const ServiceId callee = scene_.facts.channels.service(channel);
    if (!book_.Wants(model_.service(), callee)) return;
    book_.AddScore(
        {model_.service(), callee, ahead ? pb::Evidence::COMPANION_AHEAD : pb::Evidence::COMPANION, led_by},
        {.marked = true}, BothScore(score, beside));
  });
}

void CompanionStudy::Learn() {
  if (requests_ > 0) model_.companions().Learn(slot_, requests_, scene_);
}

}  // namespace ripplemap
