// Under faults drawn from a seed, each connection that was sent is stored once or counted as lost, and no
// complete span lacks one.
#include <random>

#include "formats/netflow/ingest/testing/assembler_fixture.h"

namespace ripplemap::netflow {
namespace {

struct Transport {
  uint16_t protocol;
  Session over_tcp;
};

class Accounting : public Assembly, public testing::WithParamInterface<std::tuple<Transport, int>> {
 protected:
  static constexpr Micros kStep = 250 * kMillisecond;
  static constexpr uint32_t kDelaySeconds = 2;

  uint32_t Below(uint32_t end) { return random_() % end; }
  static std::string Uptime(Micros time) { return Bytes((time - kT + kHour) / kMillisecond, 4); }

  // A connection or a refusal, from one of a few ports. Each has ended, so the next is no resend of it.
  std::string Record(Micros start) {
    const bool refused = Below(5) == 0;
    const std::string addresses = Bytes(kA, 4) + Bytes(kB, 4);
    const std::string ports = Bytes(40000 + Below(4), 2) + Bytes(kService + refused, 2);
    const std::string flags = Bytes(refused ? TH_SYN | TH_RST : kWhole, 1);
    const Micros end = start + 2 * kMillisecond;
    if (protocol_ == kNetflow5) {
      return addresses + Bytes(0, 8) + Bytes(refused ? 1 : 5, 4) + Bytes(refused ? 60 : 901, 4) +
             Uptime(start) + Uptime(end) + ports + Bytes(0, 1) + flags + Bytes(IPPROTO_TCP, 1) + Bytes(0, 9);
    }
    return addresses + ports + Bytes(IPPROTO_TCP, 1) + flags +
           (protocol_ == kNetflow9 ? Uptime(start) + Uptime(end)
                                   : Bytes(start / kMillisecond, 8) + Bytes(end / kMillisecond, 8));
  }

  std::string Template() const {
    std::vector<FieldSpec> fields(kFields.begin(), kFields.end() - 1);
    if (protocol_ == kNetflow9) fields[6] = {22, 4};
    if (protocol_ == kNetflow9) fields[7] = {21, 4};
    return TemplateSet(256, fields, protocol_);
  }

  // Lets a step pass, and returns the message that tells of it.
  std::string Next(bool arrives = true, bool has_template = true) {
    std::string records;
    const uint32_t count = 1 + Below(4);
    for (uint32_t i = 0; i < count; ++i) records += Record(now_ + (50 * i + Below(40)) * kMillisecond);
    sent_[SpanOf(now_)] += count;
    now_ += kStep;
    const uint32_t step = protocol_ == kNetflow9 ? 1 : count;
    (arrives ? arrived_ : lost_) += arrives ? count : step;
    const uint32_t number = std::exchange(number_, number_ + step);
    if (protocol_ == kNetflow5) {
      return Bytes(kNetflow5, 2) + Bytes(count, 2) + Uptime(now_) + Bytes(now_ / kSecond, 4) +
             Bytes(now_ % kSecond * 1000, 4) + Bytes(number, 4) + Bytes(0, 4) + records;
    }
    const auto uptime = static_cast<uint32_t>((now_ - now_ % kSecond - kT + kHour) / kMillisecond);
    return BuildMessage({.protocol = protocol_, .sequence = number, .export_time = now_, .uptime_ms = uptime},
                        (has_template ? Template() : "") + Set(256, records));
  }

  void Deliver(const std::string& message, Session session = 0) {
    Receive(0, session == 0 ? session_ : session, message, now_);
    SendSets(1, "");
    assembler_->ConfirmCatalog(now_);
    Advance();
  }

  void Run(uint32_t steps) {
    for (; steps > 0; --steps) Deliver(Next(/*arrives=*/true, /*has_template=*/!over_tcp_ || number_ == 0));
  }

  void Reconnect() {
    ++session_;
    number_ = 0;
  }

  void Restart(bool cleanly) {
    if (cleanly) Close();
    account_->Save();
    StartQuietly(kDelaySeconds);
    if (over_tcp_) Reconnect();
  }

  void Handover() {
    const std::string last = Next();
    Reconnect();
    Run(1 + Below(4));
    Deliver(last, session_ - 1);
    if (over_tcp_ && Below(2) == 0) exporters_[0].EndSession(session_ - 1);
  }

  void HarmDatagrams() {
    const uint32_t kind = Below(5);
    if (kind <= 1) {
      if (kind == 1) Restart(/*cleanly=*/Below(2) == 0);
      for (uint32_t left = 1 + Below(3); left > 0; --left) Next(/*arrives=*/false);
    } else if (kind <= 3) {  // overtaken, or delivered twice
      const std::string message = Next();
      if (kind == 3) Deliver(message);
      Run(1 + Below(3));
      Deliver(message);
    } else {
      Reconnect();
      for (int i = 0; i < 3; ++i) Deliver(Next(/*arrives=*/true, /*has_template=*/false));
      Restart(/*cleanly=*/Below(2) == 0);
    }
  }

  static size_t ConnectionsIn(const Batch& batch) {
    size_t count = batch.flows.size();
    for (const CensusRecord& record : batch.census) count += record.count;
    return batch.header.piece.span >= kSpan ? count : 0;
  }

  const uint16_t protocol_ = std::get<0>(GetParam()).protocol;
  const bool over_tcp_ = std::get<0>(GetParam()).over_tcp != 0;
  std::mt19937 random_{static_cast<uint32_t>(std::get<1>(GetParam()))};
  Session session_ = 100 | std::get<0>(GetParam()).over_tcp;
  uint32_t number_ = 0;
  std::map<SpanId, size_t> sent_;
  size_t arrived_ = 0;
  size_t lost_ = 0;  // in the unit of the protocol's numbers
};

TEST_P(Accounting, Balances) {
  now_ = kT;
  StartQuietly(kDelaySeconds);
  for (int fault = 0; fault < 30; ++fault) {
    Run(12 + Below(80));
    const uint32_t kind = Below(over_tcp_ ? 3 : 6);
    if (kind == 0) Handover();
    if (kind == 1) Restart(/*cleanly=*/Below(2) == 0);
    if (kind == 2) SetCatalog(fmt::format("10.0.0.2, 10.0.1.{}", fault + 1));
    if (kind > 2) HarmDatagrams();
  }
  const SpanId calm = SpanOf(now_) + 3;
  Run(120);
  Close();

  // After a crash, a second piece may repeat some. Readers give those once.
  std::set<std::pair<Endpoints, Micros>> stored;
  const auto add = [&](const Batch& batch) {
    std::set<std::pair<Endpoints, Micros>> own;
    for (const FlowRecord& flow : batch.flows) {
      if (batch.header.piece.span >= kSpan) own.emplace(flow.ends, flow.start);
    }
    EXPECT_EQ(own.size(), ConnectionsIn(batch));
    stored.merge(own);
  };
  std::ranges::for_each(further_, add);
  for (const auto& [key, batch] : batches_) {
    add(batch);
    if (key.first != "b" || batch.header.seal.value_or(ripplemap::Seal{.gap = true}).lossy()) continue;
    EXPECT_EQ(ConnectionsIn(batch), sent_[key.second]) << key.second - kSpan;
  }
  EXPECT_EQ(stored.size(), arrived_);
  const char* counter = protocol_ == kNetflow9 ? "dropped_messages" : "dropped_records";
  EXPECT_EQ(Counted(counter, "loss") + Counted(counter, "collector down"), lost_);
  EXPECT_FALSE(batches_.at({"b", calm}).header.seal.value().lossy());
  EXPECT_THAT(retracted_, testing::IsEmpty());
}

TEST_P(Accounting, CountsWhatAnExporterSentAfterItRestartedWhileTheCollectorWasDown) {
  now_ = kT;
  StartQuietly(kDelaySeconds);
  for (const bool keeps_port : {false, true, false}) {
    Run(12 + Below(20));
    Restart(/*cleanly=*/Below(2) == 0);
    if (!keeps_port) Reconnect();
    number_ = 0;
    for (uint32_t left = 2 + Below(keeps_port ? 2 : 60); left > 0 && !over_tcp_; --left)
      Next(/*arrives=*/false);
  }
  Run(12);
  Close();
  EXPECT_EQ(Counted(protocol_ == kNetflow9 ? "dropped_messages" : "dropped_records", "collector down"),
            lost_);
}

TEST_P(Accounting, AHostWithIpv6HasNoCompleteSpanByNetflow5) {
  now_ = kT;
  StartQuietly(kDelaySeconds);
  const auto is_complete = [&](const std::string& addresses, const std::string& service) {
    SetCatalog(addresses, service);
    const SpanId span = SpanOf(now_) + 2;
    Run(80);
    return !batches_.at({"b", span}).header.seal.value_or(ripplemap::Seal{.gap = true}).lossy();
  };
  EXPECT_TRUE(is_complete("10.0.0.2", ""));
  EXPECT_EQ(is_complete("10.0.0.2, 'fd00::2'", ""), protocol_ != kNetflow5);
  EXPECT_EQ(is_complete("10.0.0.2", ", {name: t, hosts: [b], listeners: [{address: 'fd00::7', port: 81}]}"),
            protocol_ != kNetflow5);
  EXPECT_EQ(metrics_.OutsideProblems()["exporter 10.0.0.2"].ends_with("no IPv6"), protocol_ == kNetflow5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Accounting,
                         testing::Combine(testing::Values(Transport{kNetflow5, 0}, Transport{kNetflow9, 0},
                                                          Transport{kIpfix, 0}, Transport{kIpfix, kOverTcp}),
                                          testing::Range(0, 5)));

}  // namespace
}  // namespace ripplemap::netflow
