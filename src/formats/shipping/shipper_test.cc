#include "formats/shipping/shipper.h"

#include <gmock/gmock.h>

#include "engine/analyzer/agents_work.h"
#include "engine/analyzer/host_analyzer.h"
#include "engine/span/claim_key.h"
#include "engine/span/scatter.h"
#include "formats/records/codec.h"
#include "formats/records/resolve.h"

namespace ripplemap {
namespace {

constexpr ServiceId kShop = 0;
constexpr ServiceId kStock = 1;
constexpr ServiceId kMail = 2;
constexpr uint16_t kPort = 8080;
constexpr int kBusy = 10'000;

Address At(int host) { return Address::FromV4(0x0a000001 + host); }

// Each service has the same port. Host 3 is the service's that has `two_hosts`.
Catalog CatalogWhere(ServiceId two_hosts) {
  pb::Catalog data;
  for (int host = 0; host < 4; ++host) {
    data.add_hosts()->set_name("h" + std::to_string(host));
    data.mutable_hosts(host)->add_addresses(At(host).ToString());
  }
  for (const ServiceId id : {kShop, kStock, kMail}) {
    pb::Catalog::Service& service = *data.add_services();
    service.set_name("s" + std::to_string(id));
    service.set_port(kPort);
    service.add_hosts("h" + std::to_string(id));
    if (id == two_hosts) service.add_hosts("h3");
  }
  return Catalog(data);
}

// Unless a call is `awaited`, it ends after the answer, so no test wants its reply held.
ChannelRecord Exchanges(bool inbound, int other_host, int count, bool awaited = false) {
  ChannelRecord record{.client = At(inbound ? other_host : 0),
                       .server = At(inbound ? 0 : other_host),
                       .server_port = kPort,
                       .inbound = inbound,
                       .owner = 1,
                       .request_count = static_cast<uint32_t>(count)};
  for (int i = 0; i < count; ++i) {
    const auto at = static_cast<Offset>(i * (kWholeSpan / count) + Scatter(i) % 100);
    record.requests.push_back({.at = at + (inbound ? 0 : 20), .name = static_cast<uint32_t>(i)});
    record.replies.push_back({.at = at +
                                    (inbound   ? 70
                                     : awaited ? 50
                                               : 250) +
                                    i % 7,
                              .name = static_cast<uint32_t>(i)});
    // Nothing is held here, so only a new connection shows that a message is a request.
    record.requests.back().connection = record.replies.back().connection = i;
    record.requests.back().turn = TurnKind::kOpening;
  }
  return record;
}

// Each answer waited for the one call that its request made.
void Follow(Batch& batch) {
  batch.followed = {{.owner = 1, .until = kWholeSpan}};
  const ChannelRecord& calls = batch.channels[1];
  for (size_t i = 0; i < calls.replies.size(); ++i) {
    const Message& answer = batch.channels[0].replies[i];
    batch.traces.push_back({.owner = 1,
                            .reply = calls.replies[i].name,
                            .answer = answer.name,
                            .called = calls.requests[i].at,
                            .replied = calls.replies[i].at,
                            .resumed = calls.replies[i].at,
                            .answered = answer.at,
                            .witness = Witness::kReleased,
                            .closed = true});
  }
}

// The shop's agent and its analyzer, with the batches between them.
class Shipping : public testing::Test {
 protected:
  // `calls` has the hosts that the shop calls, and how often.
  void RunSpan(int requests, const std::map<int, int>& calls) {
    Batch batch{.header = {.piece = {++span_, "h0"}, .sensor = Sensor::kOwners},
                .owners = {{.command = "shop", .listeners = {{.port = kPort}}}},
                .channels = {Exchanges(true, 2, requests)}};
    for (const auto& [host, count] : calls) batch.channels.push_back(Exchanges(false, host, count, awaited_));
    if (followed_) Follow(batch);
    batch.notes = shipper_.Ship(span_, {}, Sensor::kOwners, batch.owners, batch.channels)();
    shipped_ = batch.channels[0].requests.size();

    const Batch read = DecodeForAnalysis(EncodeBatch(batch));
    const HostSpan span = ResolveHostSpan(*catalog_, 0, span_, {&read, 1});
    const AgentsWork work(span);
    timed_.clear();
    for (const Channel& channel : span.channels) {
      const pb::CallCounts* times = work.TimesOf(channel.service, span.owners[channel.owner].services);
      if (!channel.inbound && times != nullptr) timed_[channel.service] = times->samples();
    }
    const pb::HostReport report = analyzer_.Analyze(*catalog_, briefing_, span);
    if (!report.has_wishes()) return;
    pb::HostPlan plan;
    plan.set_channel_limit(kChannelLimit);
    for (const pb::Wish& wish : report.wishes().list()) {
      if (wish.kind() == pb::Wish::RECORDING) plan.add_recording(wish.recording());
    }
    shipper_.SetPlan(plan);
  }
  void RunSpans(int spans, int requests, const std::map<int, int>& calls) {
    for (int i = 0; i < spans; ++i) RunSpan(requests, calls);
  }
  void Settle(ServiceId callee) {
    for (const ClaimKind kind : {ClaimKind::kCalls, ClaimKind::kWaits, ClaimKind::kDepends})
      briefing_.add_settled(ClaimOf(kShop, kind, callee));
    std::ranges::sort(*briefing_.mutable_settled());
  }

  std::optional<Catalog> catalog_ = CatalogWhere(kStock);
  Shipper shipper_;
  HostAnalyzer analyzer_;
  pb::Briefing briefing_;
  bool awaited_ = false;
  bool followed_ = false;
  SpanId span_ = 1000;
  size_t shipped_ = 0;
  std::map<ServiceId, double> timed_;  // the calls whose times the analyzer has from the agent, by callee
};

TEST_F(Shipping, ARequestWhoseReplyMayHaveBeenDroppedIsNotWaiting) {
  RunSpans(4, kBusy, {{1, kBusy}});
  const std::vector<OwnerRecord> owners = {{.command = "shop", .listeners = {{.port = kPort}}}};
  // Returns the age of the oldest wait that the agent tells.
  const auto ship = [&](const Seal& seal, std::vector<ChannelRecord> channels) {
    pb::AgentNotes notes;
    pb::Recording recording;
    EXPECT_TRUE(notes.ParseFromString(shipper_.Ship(++span_, seal, Sensor::kOwners, owners, channels)()) &&
                recording.ParseFromString(notes.recording()));
    float oldest = 0;
    for (const auto& [place, counts] : recording.timed())
      oldest = std::max(oldest, counts.exchanges().oldest_s());
    return oldest;
  };
  ChannelRecord unanswered = Exchanges(false, 1, 10);
  unanswered.replies.clear();
  ship({}, {unanswered});
  EXPECT_GT(ship({}, {}), 0);
  ship({.dropped = 1}, {});
  EXPECT_EQ(ship({}, {}), 0);
}

TEST_F(Shipping, ABusyServiceHasAllItsCallsTimedThoughFewOfItsMessagesAreShipped) {
  RunSpans(4, kBusy, {{1, kBusy}});
  EXPECT_NEAR(shipped_, kChannelLimit, 2);
  EXPECT_GE(timed_[kStock], 0.99 * kBusy);
}

TEST_F(Shipping, AQuietOneIsShippedWholeAndLeftToTheAnalyzerToTime) {
  Settle(kStock);
  RunSpans(4, 100, {{1, 100}});
  EXPECT_EQ(shipped_, 100);
  EXPECT_THAT(timed_, testing::IsEmpty());
}

TEST_F(Shipping, ASettledServiceShipsSamplesButForALessonOrAnUnprovedCall) {
  Settle(kStock);
  RunSpans(2, kBusy, {{1, kBusy}});
  int lessons = 0;
  for (int i = 0; i < kSpansForEachLesson; ++i) {
    RunSpan(kBusy, {{1, kBusy}});
    lessons += shipped_ > kSampleLimit + 1 ? 1 : 0;
    EXPECT_GE(timed_[kStock], 0.99 * kBusy);
  }
  EXPECT_EQ(lessons, 1);
  RunSpan(kBusy, {{1, kBusy}, {2, 1}});
  size_t fewest = kBusy;
  for (int i = 0; i < 2; ++i) {
    RunSpan(kBusy, {{1, kBusy}});
    fewest = std::min(fewest, shipped_);
    RunSpan(kBusy, {{1, kBusy}, {2, 1}});
    EXPECT_NEAR(shipped_, kChannelLimit, 2);
  }
  EXPECT_NEAR(fewest, kSampleLimit, 1) << "a rare call's test needs only the spans that have one";
}

TEST_F(Shipping, ASettledServiceThatWaitsKeepsItsRecordsForTheServicesAbove) {
  awaited_ = followed_ = true;
  Settle(kStock);
  pb::Briefing::OpenStep& step = *briefing_.add_steps();
  step.set_step(ClaimOf(kShop, ClaimKind::kDepends, kStock));
  step.set_chance(0.01F);
  step.set_worth(1);
  RunSpans(4, kBusy, {{1, kBusy}});
  for (int i = 0; i < kSpansForEachLesson; ++i) {
    RunSpan(kBusy, {{1, kBusy}});
    EXPECT_NEAR(shipped_, kChannelLimit, 2);
  }
}

TEST_F(Shipping, CalleesWithOnePortAreTimedApart) {
  awaited_ = true;
  RunSpans(4, kBusy, {{1, kBusy}, {2, 50}});
  EXPECT_GE(timed_[kStock], 0.99 * kBusy);
  EXPECT_EQ(timed_[kMail], 50);

  RunSpan(kBusy, {{1, kBusy}, {2, 50}, {3, 500}});
  EXPECT_THAT(timed_, testing::IsEmpty()) << "the agent has no name yet for the new instance";
  RunSpan(kBusy, {{1, kBusy}, {2, 50}, {3, 500}});
  EXPECT_GE(timed_[kStock], 0.99 * kBusy);
}

TEST_F(Shipping, TimesUnderANameThatTheCatalogNoLongerGivesAreNotBelieved) {
  RunSpans(4, kBusy, {{3, kBusy}});
  catalog_.emplace(CatalogWhere(kMail));
  RunSpan(kBusy, {{3, kBusy}});
  EXPECT_THAT(timed_, testing::IsEmpty());
  RunSpans(3, kBusy, {{3, kBusy}});
  EXPECT_GE(timed_[kMail], 0.99 * kBusy);
}

TEST(Shipper, ThinsFromItsFirstSpanWithoutAPlan) {
  Shipper shipper;
  const OwnerRecord owner;
  std::vector<ChannelRecord> channels = {Exchanges(true, 2, kBusy)};
  shipper.Ship(1, {}, Sensor::kOwners, {&owner, 1}, channels, kWholeSpan - 1);
  EXPECT_NEAR(channels[0].requests.size(), kChannelLimit, 2);
  EXPECT_EQ(channels[0].request_count, kBusy);
}

}  // namespace
}  // namespace ripplemap
