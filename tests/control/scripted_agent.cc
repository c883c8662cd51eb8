#include "tests/control/scripted_agent.h"

#include "formats/records/piece_writer.h"
#include "plumbing/base/clock.h"
#include "plumbing/config/config.h"

namespace ripplemap {
namespace {

constexpr double kMeanGap = 1000;
constexpr uint16_t kHold = 4000;
constexpr Micros kLag = 300;
constexpr uint32_t kCallDuration = 500;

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
  return usable ? plan_.instances(0).start() : pb::TrialRule();
}

bool ScriptedAgent::Marking() const { return Rule().share() > 0; }

void ScriptedAgent::ReportSealedSpans() {
  if (SystemClock().Now() < SpanStart(next_span_ + 1) + kSealGrace) return;
  const SpanId span = next_span_++;
  const pb::TrialRule rule = Rule();
  const Address own = ParseAddress(own_address_);
  const auto chance = [&](uint32_t in_65536) { return static_cast<uint16_t>(random_()) < in_65536; };
  const auto gap = [&] {
    return 1 + static_cast<Micros>(std::exponential_distribution(1 / kMeanGap)(random_));
  };
  PieceWriter writer({span, host_, 1}, Source::kAgent,
                     [&](std::string batch) { uplink_.Send(std::move(batch)); });
  for (Micros start = SpanStart(span) + gap(); start < SpanStart(span + 1); start += gap()) {
    Coin coin;
    if (chance(rule.share())) coin = {static_cast<uint16_t>(rule.odds()), kHold, chance(rule.odds())};
    const Micros call = start + (coin.marked ? kHold : 0) + kLag + static_cast<Micros>(random_() % kLag);
    const auto port = static_cast<uint16_t>(random_());
    writer.Add(FlowRecord{.ends = {ParseAddress("192.0.2.1"), own, port, kPort},
                          .start = start,
                          .duration_us = static_cast<uint32_t>(call - start + kCallDuration + kLag),
                          .direction = Direction::kInbound,
                          .coin = coin});
    if (call >= SpanStart(span + 1)) continue;
    writer.Add(FlowRecord{.ends = {own, ParseAddress(callee_address_), port, kPort},
                          .start = call,
                          .duration_us = kCallDuration});
  }
  writer.Close({});
}

}  // namespace ripplemap
