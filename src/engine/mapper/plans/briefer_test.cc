#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;

class Briefings : public EstateTest {
 protected:
  void Send(const pb::HostReport& report) {
    mapper_->Absorb(report);
    for (const pb::Briefing& briefing : mapper_->Round(SpanStart(++span_)).briefings)
      briefings_[briefing.host()] = briefing;
  }
};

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

TEST_F(Briefings, AnAskedTestComesFirstForAWhileButNotAgainstThePolicy) {
  const auto step_after = [&](const pb::Policy& policy) -> std::string {
    mapper_->SetPolicy(policy);
    pb::HostReport report = ReportOf(kApp);
    pb::Evidence& links = *report.add_evidence();
    links.set_claim(ClaimOf(kFront, ClaimKind::kDepends, kStore));
    links.mutable_links()->set_prompt(50);
    Send(report);
    const pb::Briefing& briefing = briefings_[kApp];
    if (briefing.steps().empty())
      return std::ranges::count(briefing.unfollowed(), kFront) > 0 ? "unfollowed" : "none";
    return briefing.steps(0).asked() ? "asked" : "open";
  };
  pb::Policy policy;
  EXPECT_EQ(step_after(policy), "open");
  pb::AskedTest& test = *policy.add_asked();
  test.set_from("front");
  test.set_to("store");
  test.set_until_us(SpanStart(span_ + 6));
  EXPECT_EQ(step_after(policy), "asked");
  (*policy.mutable_budget_ppm())["store"] = 0;
  EXPECT_EQ(step_after(policy), "none");
  policy.mutable_budget_ppm()->clear();
  (*policy.mutable_budget_ppm())["front"] = 0;
  EXPECT_EQ(step_after(policy), "unfollowed");
  policy.mutable_budget_ppm()->clear();
  policy.set_paused(true);
  EXPECT_EQ(step_after(policy), "unfollowed");
  policy.set_paused(false);
  EXPECT_EQ(step_after(policy), "asked");
  EXPECT_EQ(step_after(policy), "open");
}

TEST_F(Briefings, AHostHearsThatItsClaimIsSettled) {
  pb::HostReport report = ReportOf(kApp);
  *report.add_evidence() = MarksFor(kFrontCallsStore, 10);
  Send(report);
  EXPECT_THAT(briefings_[kApp].settled(), ElementsAre(kFrontCallsStore));
}

}  // namespace
}  // namespace ripplemap
