#include "tests/control/scripted_agent.h"

#include <algorithm>

#include "formats/records/piece_writer.h"
#include "plumbing/base/clock.h"
#include "plumbing/config/config.h"

namespace ripplemap {
namespace {

constexpr double kMeanGap = 5000;
constexpr Offset kLag = 300;
constexpr Offset kCallDuration = 500;

Address ParseAddress(const std::string& text) { return Address::Parse(text).value_or(Address()); }

}  // namespace

ScriptedAgent::ScriptedAgent(const pb::Config& config, const std::string& own_address,
                             const std::string& callee_address)
    : host_(config.name()),
      own_address_(own_address),
      callee_address_(callee_address),
      next_span_(SpanOf(SystemClock().Now())),
      uplink_(loop_, host_, DialCollectors(config, LoadCredentials(config.tls())).at(config.site()),
              Listen()),
      thread_(50 * kMillisecond, [this](const std::stop_token&) { ReportSealedSpans(); }) {}

Uplink::Listener ScriptedAgent::Listen() {
  return {.on_plan =
              [this](const pb::HostPlan& plan) {
                const std::scoped_lock lock(mutex_);
                plan_ = plan;
              },
          .on_plan_fresh =
              [this](Micros until) {
                const std::scoped_lock lock(mutex_);
                fresh_until_ = until;
              }};
}

pb::TrialRule ScriptedAgent::Rule() const {
  const std::scoped_lock lock(mutex_);
  const bool usable = SystemClock().Steady() < fresh_until_ && !plan_.instances().empty();
  return usable ? plan_.instances(0).on_requests() : pb::TrialRule();
}

bool ScriptedAgent::Marking() const { return Rule().share() > 0; }

void ScriptedAgent::ReportSealedSpans() {
  if (SystemClock().Now() < SpanStart(next_span_ + 1) + kSealGrace) return;
  const SpanId span = next_span_++;
  const pb::TrialRule rule = Rule();
  const Address own = ParseAddress(own_address_);
  const auto chance = [&](uint32_t in_65536) { return static_cast<uint16_t>(random_()) < in_65536; };
  const auto gap = [&] {
    return 1 + static_cast<Offset>(std::exponential_distribution(1 / kMeanGap)(random_));
  };
  ChannelRecord in{
      .client = ParseAddress("192.0.2.1"), .server = own, .server_port = kPort, .inbound = true, .owner = 1};
  ChannelRecord out{.client = own, .server = ParseAddress(callee_address_), .server_port = kPort, .owner = 1};
  for (Offset at = gap(); at < kWholeSpan; at += gap()) {
    const Message request{.at = at, .name = static_cast<uint32_t>(random_())};
    in.requests.push_back(request);
    Coin coin;
    if (chance(rule.share())) {
      coin = {.odds = static_cast<uint16_t>(rule.odds()),
              .hold_us = static_cast<uint16_t>(rule.longest_hold_us()),
              .marked = chance(rule.odds())};
      coin.held_us = coin.marked ? coin.hold_us : 0;
      in.trials.push_back({.at = at, .name = request.name, .coin = coin});
    }
    const Offset call = at + coin.held_us + kLag + static_cast<Offset>(random_() % kLag);
    if (call + kCallDuration >= kWholeSpan) continue;
    out.requests.push_back({.at = call, .name = static_cast<uint32_t>(random_())});
    out.replies.push_back({.at = call + kCallDuration, .name = static_cast<uint32_t>(random_())});
  }
  PieceWriter writer(
      {span, host_, 1}, Source::kAgent, [&](std::string batch) { uplink_.Send(std::move(batch)); },
      Sensor::kOwners);
  writer.SetOwners({{.command = "service", .listeners = {{.address = own, .port = kPort}}}});
  for (ChannelRecord* channel : {&in, &out}) {
    std::ranges::sort(channel->requests, {}, &Message::at);
    std::ranges::sort(channel->replies, {}, &Message::at);
    channel->request_count = channel->requests.size();
    writer.Add(std::move(*channel));
  }
  writer.Close({});
}

}  // namespace ripplemap
