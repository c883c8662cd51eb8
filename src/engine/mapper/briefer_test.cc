#include "engine/mapper/shards.h"
#include "engine/mapper/test_estate.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;

constexpr ClaimKey kFrontReachesNames = ClaimOf(kFront, ClaimKind::kReaches, kNames);

class Briefings : public EstateTest {
 protected:
  void Send(const pb::HostReport& report) {
    mapper_->Absorb(report);
    for (const pb::Briefing& briefing : mapper_->Round(SpanStart(++span_)).briefings)
      briefings_[briefing.host()] = briefing;
  }
  // From kStore's host, about a request that came from kApp.
  pb::HostReport ReportOfProbe() {
    pb::HostReport report = ReportOf(kData);
    pb::Probe& probe = *report.add_probes();
    *probe.mutable_bet() = MarksFor(kFrontReachesNames, 1);
    probe.set_span(span_);
    probe.add_path(kStore);
    probe.set_client(kApp);
    return report;
  }
};

TEST_F(Briefings, AProbeStaysInItsClientsBriefingUntilThatHostHasReadIt) {
  Send(ReportOfProbe());
  Send(ReportOfProbe());
  EXPECT_EQ(briefings_[kApp].probes_size(), 2);
  Send(ReportOf(kApp));
  Send(ReportOfProbe());
  ASSERT_EQ(briefings_[kApp].probes_size(), 1);
  EXPECT_EQ(briefings_[kApp].probes(0).span(), span_ - 1);
}

TEST_F(Briefings, OneShardPassesAProbeOn) {
  int probes = 0;
  for (const pb::HostReport& part : SplitReport(ReportOfProbe(), 3)) probes += part.probes_size();
  EXPECT_EQ(probes, 1);
}

TEST_F(Briefings, AProbeWithNoPathIsRefused) {
  pb::HostReport report = ReportOfProbe();
  report.mutable_probes(0)->clear_path();
  EXPECT_THROW(mapper_->Absorb(report), Error);
}

TEST_F(Briefings, ClientsRelayTheirTrialsOnlyWhileTheyAreAskedTo) {
  pb::HostReport asking = ReportOf(kData);
  pb::Wish& wish = *asking.mutable_wishes()->add_list();
  wish.set_kind(pb::Wish::RELAYS);
  wish.set_caller(kStore);
  wish.set_service(kStore);
  wish.add_servers(kApp);
  Send(asking);
  EXPECT_THAT(briefings_[kApp].relay_to(), ElementsAre(kStore));

  pb::HostReport answering = ReportOf(kApp);
  pb::Relay& relay = *answering.add_relays();
  relay.set_service(kStore);
  relay.set_server(kData);
  relay.set_span(answering.span());
  Send(answering);
  EXPECT_EQ(briefings_[kData].relays_size(), 1);

  span_ += 4 * kMinute / kSpanLength;
  Send(ReportOf(kData));
  EXPECT_THAT(briefings_[kApp].relay_to(), testing::IsEmpty());
}

TEST_F(Briefings, AHostHearsThatItsClaimIsSettled) {
  pb::HostReport report = ReportOf(kApp);
  *report.add_evidence() = MarksFor(kFrontReachesNames, 10);
  Send(report);
  EXPECT_THAT(briefings_[kApp].settled(), ElementsAre(kFrontReachesNames));
}

}  // namespace
}  // namespace ripplemap
