#include <gtest/gtest-spi.h>

#include "plumbing/base/testing.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap {
namespace {

using Places = std::vector<NodePlace>;

// Collectors 0 and 1 share a machine.
class SharedMachine : public testing::TestWithParam<Places> {
 protected:
  const SpanId span_ = SpanOf(SystemClock().Now());
  Authority authority_;
  TestSite site_{authority_, GetParam()};
  SiteClient client_{site_.Dial({Role::kDetector, "detector"})};
};

TEST_P(SharedMachine, EveryAcknowledgedBatchIsAlsoOnTheOtherMachine) {
  constexpr int kHosts = 8;
  for (int host = 0; host < kHosts; ++host) {
    TestAgent agent(site_, fmt::format("h{}", host));
    agent.SendSpan(span_);
    ASSERT_TRUE(Eventually([&] { return agent.AllAcknowledged(); }));
  }
  site_.Crash(0);
  site_.Crash(1);
  const Listing listing = client_.List(span_, span_ + 1);
  for (int host = 0; host < kHosts; ++host)
    EXPECT_EQ(listing.StateOf(span_, fmt::format("h{}", host)), SpanState::kComplete);
}

TEST_P(SharedMachine, WithoutTheOtherMachineNothingIsAcknowledgedAndTheStateSaysWhy) {
  site_.Crash(2);
  TestAgent agent(site_, "h0");
  agent.SendSpan(span_);
  ASSERT_TRUE(Eventually([&] {
    const pb::CollectorState state = site_.collector(0).State();
    return state.refusal() == kNoSecondCopy && !state.unreached().empty();
  }));
  EXPECT_THAT(site_.collector(0).State().unreached(), testing::ElementsAre("site-2"));
  EXPECT_FALSE(site_.collector(0).State().one_machine());
  EXPECT_EQ(agent.heard().acknowledged, 0);
  site_.Start(2);
  EXPECT_TRUE(Eventually([&] { return agent.AllAcknowledged(); }));
}

void RestartAsUnnamedGuests(TestSite& site) {
  for (size_t i = 0; i < site.size(); ++i) site.Crash(i);
  for (size_t i = 0; i < site.size(); ++i)
    site.Start(i, [](auto& options) { options.may_share_host = true; });
}

TEST(Guests, AcknowledgeNothingUntilTheirHostsAreNamed) {
  const Authority authority;
  TestSite site(authority, Places{{"10.0.0.1", "guest 1"}, {"10.0.0.2", "guest 2"}});
  RestartAsUnnamedGuests(site);
  TestAgent agent(site, "h0");
  agent.SendSpan(SpanOf(SystemClock().Now()));
  for (size_t i = 0; i < site.size(); ++i)
    ASSERT_TRUE(Eventually([&] { return site.collector(i).State().refusal() == kNameTheMachines; }));
  SleepFor(kSecond);
  EXPECT_EQ(agent.heard().acknowledged, 0);
  for (size_t i = 0; i < site.size(); ++i) site.Crash(i);
  for (size_t i = 0; i < site.size(); ++i) site.Start(i);
  EXPECT_TRUE(Eventually([&] { return agent.AllAcknowledged(); }));
}

TEST(Guests, ATrialInOneNeedsNoNames) {
  const Authority authority;
  TestSite site(authority, Places{{"10.0.0.1", "guest"}, {"10.0.0.2", "guest"}});
  RestartAsUnnamedGuests(site);
  TestAgent agent(site, "h0");
  agent.SendSpan(SpanOf(SystemClock().Now()));
  EXPECT_TRUE(Eventually([&] { return agent.AllAcknowledged(); }));
}

INSTANTIATE_TEST_SUITE_P(ByConfigOrByKernel, SharedMachine,
                         testing::Values(Places{{"a", "1"}, {"a", "2"}, {"b", "3"}},
                                         Places{{"a", "1"}, {"b", "1"}, {"c", "2"}}));

TEST(Machines, OneKernelIsATrialOnlyOnceEveryPeerHasShownIt) {
  MemoryDisk disk;
  const NodePlace own{.machine = "a", .kernel = "1"};
  const CollectorSet peers = {{.machine = "a"}, {.machine = "b"}, {.machine = "c"}};
  Machines machines(own, peers, disk);
  machines.Note(0, "1");
  machines.Note(1, "1");
  EXPECT_FALSE(machines.Apart(1));
  machines.Note(2, "1");
  EXPECT_TRUE(machines.all_on_one());
  EXPECT_FALSE(machines.Apart(0));
  EXPECT_TRUE(Machines(own, peers, disk).Apart(1));
  machines.Note(2, "2");
  EXPECT_FALSE(machines.Apart(1));
  EXPECT_FALSE(Machines(own, peers, disk).Apart(1));
}

TEST(Machines, KnownIssueTwoAddressesOfOneMachineAreNoTrialUnlessTheOperatorAsks) {
  MemoryDisk disk;
  Machines machines({.machine = "a", .kernel = "1"}, {{.machine = "b"}}, disk);
  machines.Note(0, "1");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(machines.Apart(0)), "Apart");
}

TEST(Machines, APeerThatNamesNoKernelIsPlacedByTheConfigOnceItAnswers) {
  MemoryDisk disk;
  Machines machines({.machine = "a", .kernel = "1"}, {{.machine = "a"}, {.machine = "b"}}, disk);
  EXPECT_FALSE(machines.Apart(1));
  machines.Note(0, "");
  machines.Note(1, "");
  EXPECT_FALSE(machines.Apart(0));
  EXPECT_TRUE(machines.Apart(1));
}

class LostCopies : public SiteFixture {
 protected:
  void SetUp() override {
    agent_.SendSpan(span_);
    ASSERT_TRUE(Acknowledged());
  }

  void ExpectQueriesToFailAfterErasing(const std::vector<size_t>& collectors) {
    for (const size_t position : collectors) site_.Crash(position);
    for (const size_t position : collectors) site_.disk(position).Restore({});
    for (const size_t position : collectors) site_.Start(position);
    ASSERT_TRUE(AllCaughtUp());
    ASSERT_TRUE(Eventually([&] { return ListAll().site_batches.contains(span_); }));
    EXPECT_THAT([&] { Query({.from = SpanStart(span_), .until = SpanStart(span_ + 1)}); },
                FailsWith("records are missing: site site has lost some"));
    EXPECT_THAT(Query({.from = SpanStart(span_ + 2), .until = SpanStart(span_ + 3)}), testing::IsEmpty());
  }
};

TEST_F(LostCopies, TheLedgerCountsBatchesWithTwoCopiesAndOutlivesARestart) {
  Listing peers = ListAll();
  peers.host_spans.begin()->second.pieces[0].holders[1].resize(1);
  peers.site_batches = {{span_ + 1, 7}, {span_ - SpanOf(kDay), 7}};
  MemoryDisk disk;
  SpanLedger ledger(disk, SystemClock());
  ledger.NoteExpired(span_ - SpanOf(kDay) + 1, SpanStart(span_));
  ledger.Count({}, peers);
  ledger.Save();
  pb::ListRequest request;
  request.set_end_span(span_ + 2);
  pb::Inventory inventory;
  SpanLedger(disk, SystemClock()).Describe(request, inventory);
  EXPECT_EQ(inventory.site_batches().size(), 2);
  EXPECT_EQ(inventory.site_batches().at(span_), 2);
  EXPECT_EQ(inventory.site_batches().at(span_ + 1), 7);
}

TEST_F(LostCopies, EvenACollectorWithNoCopyCountsThem) {
  SiteClient third({links_[Choice(2)]});
  EXPECT_TRUE(Eventually([&] { return third.List(span_, span_ + 1).site_batches[span_] == 3; }));
}

TEST_F(LostCopies, TheAgentsKnowWhenEveryDiskIsLost) { ExpectQueriesToFailAfterErasing({0, 1, 2}); }

// Its first peer is on its own machine.
class SharedClock : public testing::Test {
 protected:
  void Hear(Micros neighbour, Micros other) {
    std::vector<CollectorStatus> peers(2);
    peers[0].state.set_kernel("1");
    peers[0].state.set_now(neighbour);
    peers[1].state.set_kernel("2");
    peers[1].state.set_now(other);
    view_.Update(peers, 1, 0);
  }

  MemoryDisk disk_;
  PeerView view_{
      {.name = "own"}, Machines({"a", "1"}, {{.machine = "b"}, {.machine = "c"}}, disk_), kSecond, 0};
};

TEST_F(SharedClock, OneMachineWithTwoCollectorsCannotHastenTheTime) {
  Hear(kDay, 0);
  EXPECT_EQ(view_.AgreedTime(kDay), 0);
  Hear(0, kDay);
  EXPECT_EQ(view_.AgreedTime(0), 0);
  Hear(kDay, kDay);
  EXPECT_EQ(view_.AgreedTime(kDay), kDay);
}

// Two peers that keep records for a day are silent, and the third keeps them for a minute, as this one does.
TEST(Machines, AListingLacksNoBatchWhileOnlyOneIsOutOfReach) {
  const Authority authority;
  TestSite site(authority, std::vector<NodePlace>{{"a", "a"}, {"a", "a"}, {"b", "b"}, {"c", "c"}});
  SiteClient client(site.Dial({Role::kDetector, "d"}));
  ASSERT_TRUE(Eventually([&] { return client.List(0, 1).Absent().empty(); }));
  site.Crash(0);
  site.Crash(1);
  EXPECT_TRUE(Eventually([&] { return !client.List(0, 1).may_lack_batches; }));
  site.Crash(2);
  EXPECT_TRUE(client.List(0, 1).may_lack_batches);
}

TEST(SiteRetention, SilentPeersDoNotShortenItAfterARestart) {
  MemoryDisk disk;
  const Machines machines({"a", "1"}, {{.machine = "b"}, {.machine = "c"}, {.machine = "d"}}, disk);
  std::vector<CollectorStatus> peers = {{.name = "b"}, {.name = "c"}, {.name = "d"}};
  for (CollectorStatus& peer : peers) peer.state.set_retention_us(peer.name == "d" ? kMinute : kDay);
  PeerView first({.retention = kMinute}, machines, kSecond, 0);
  first.Update(peers, 1, 0);
  peers[0].error = peers[1].error = "down";
  const auto after_restart = [&](const pb::Sharers& saved) {
    PeerView view({.retention = kMinute}, machines, kSecond, 0, saved);
    view.Update(peers, 2, kMinute);
    return view.TakeSurvey().value_or(PeerView::Survey()).site_retention;
  };
  EXPECT_EQ(after_restart(first.sharers()), kDay);
  EXPECT_GT(after_restart({}), kDay) << "an empty disk can't know";
}

TEST(Machines, AListingMayLackBatchesWhileOneIsDownAndAnotherCatchesUp) {
  const Authority authority;
  TestSite site(authority);
  SiteClient client(site.Dial({Role::kDetector, "d"}));
  site.Crash(0);
  site.Crash(1);
  site.Start(1);
  ASSERT_TRUE(Eventually([&] { return client.List(0, 1).unreachable.size() == 1; }));
  EXPECT_TRUE(client.List(0, 1).may_lack_batches);
  site.Start(0);
  EXPECT_TRUE(Eventually([&] { return !client.List(0, 1).may_lack_batches; }));
}

TEST(Machines, ThoseThatAreWrittenOffAreNotWaitedFor) {
  const Authority authority;
  TestSite site(authority, 5);
  SiteClient client(site.Dial({Role::kDetector, "d"}));
  ASSERT_TRUE(Eventually([&] { return client.List(0, 1).Absent().empty(); }));
  for (const size_t lost : {0, 1}) {
    site.Crash(lost);
    for (size_t i = lost + 1; i < 5; ++i) {
      ASSERT_TRUE(Eventually(
          [&] { return std::cmp_greater(site.collector(i).State().sharers().written_off_size(), lost); }));
    }
  }
  EXPECT_EQ(client.List(0, 1).written_off.size(), 2);
  EXPECT_FALSE(client.List(0, 1).worth_waiting);
  site.Crash(2);
  site.Crash(3);
  EXPECT_TRUE(client.List(0, 1).worth_waiting);
}

// Peer a is lost, and then b. Returns how many of them are written off.
int WrittenOffAfterTwoLosses(bool b_did_without_a, bool a_returned) {
  MemoryDisk disk;
  PeerView view({.name = "own"}, Machines({"own", "1"}, {{.machine = "a"}, {.machine = "b"}}, disk), kSecond,
                0);
  std::vector<CollectorStatus> peers = {{.name = "a"}, {.name = "b"}};
  for (CollectorStatus& peer : peers) {
    peer.state.set_caught_up(true);
    peer.state.set_settled(true);
    (*peer.state.mutable_restored_for())["own"] = 7;
  }
  view.Update(peers, 7, 0);
  peers[0].error = "silent";
  if (b_did_without_a) peers[1].state.add_done_without("a");
  view.Update(peers, 7, kMinute);
  peers[1].error = "silent";
  if (a_returned) peers[0].error.clear();
  view.Update(peers, 7, 2 * kMinute);
  peers[0].error = "silent";
  view.Update(peers, 7, 3 * kMinute);
  view.NoteCopiedAgain(view.TakeSurvey().value_or(PeerView::Survey{}), 7);
  return view.sharers().written_off_size();
}

TEST(PeerView, ALostPeersLastWordCountsTowardsAWriteOff) {
  EXPECT_EQ(WrittenOffAfterTwoLosses(/*b_did_without_a=*/true, /*a_returned=*/false), 2);
  EXPECT_EQ(WrittenOffAfterTwoLosses(/*b_did_without_a=*/false, /*a_returned=*/false), 0);
  EXPECT_EQ(WrittenOffAfterTwoLosses(/*b_did_without_a=*/true, /*a_returned=*/true), 0);
}

// The survivor has heard just the same if the two stored a last record between them.
TEST(PeerView, KnownIssueTwoPeersThatDieInTurnAreWrittenOff) {
  const int written_off = WrittenOffAfterTwoLosses(/*b_did_without_a=*/false, /*a_returned=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(written_off, 2), "written_off");
}

// It would hear just the same if its disk had been put back after it shared records with the dead one.
TEST(PeerView, KnownIssueACollectorCatchesUpAfterAPowerCutThatAPeerDoesNotSurvive) {
  MemoryDisk disk;
  PeerView view({.name = "own"}, Machines({"own", "1"}, {{.machine = "a"}, {.machine = "b"}}, disk), kSecond,
                0);
  std::vector<CollectorStatus> peers = {{.name = "a", .error = "silent"}, {.name = "b"}};
  peers[1].state.set_settled(true);
  peers[1].state.add_done_without("a");
  (*peers[1].state.mutable_restored_for())["own"] = 7;
  view.Update(peers, 7, kHour);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(view.RestoredFor(7)), "RestoredFor");
}

grpc::Status StoreNothing(const CollectorLink& link) {
  const auto context = Within(link.patience);
  link.badge.Show(*context);
  pb::StoreReply reply;
  return pb::Collector::NewStub(link.channel)->Store(context.get(), {}, &reply);
}

TEST(Machines, ACollectorThatMayShareItsPeersHostTakesNoSecondCopy) {
  const Authority authority;
  TestSite site(authority, std::vector<NodePlace>{{"a", "a"}, {"b", "b"}});
  site.Crash(1);
  site.Start(1, [](Collector::Options& options) { options.may_share_host = true; });
  ASSERT_TRUE(Eventually([&] { return site.collector(1).State().refusal() == kNameTheMachines; }));
  EXPECT_EQ(StoreNothing(site.Dial({Role::kCollector, "site-0"})[1]).error_message(), kNameTheMachines);
}

TEST(SiteBadge, AMovedCollectorServesNobodyOfItsFormerSiteButARenamedOneDoes) {
  const Authority authority;
  TestSite site(authority);
  const auto restart_in = [&](const SiteBadge& badge) {
    site.Crash(0);
    site.Start(0, [&](Collector::Options& options) {
      for (CollectorLink& peer : options.peers) peer.badge = badge;
    });
    return site.Dial({Role::kCollector, "site-1"});
  };
  CollectorSet links = restart_in(SiteBadge("west", {"site-0", "west-0"}));
  EXPECT_THAT(SiteClient(links).Collectors()[0].error, testing::HasSubstr("is in site \"west\""));
  EXPECT_THAT(SiteClient(links).List(0, 1).unreachable, testing::ElementsAre("site-0"));
  EXPECT_EQ(StoreNothing(links[0]).error_code(), grpc::FAILED_PRECONDITION);
  const CollectorLink agents = site.Dial({Role::kAgent, "h0"})[0];
  const auto context = Within(agents.patience);
  agents.badge.Show(*context);
  EXPECT_EQ(pb::Collector::NewStub(agents.channel)->Report(context.get())->Finish().error_code(),
            grpc::FAILED_PRECONDITION);

  links = restart_in(SiteBadge("renamed", {"site-2", "site-1", "site-0"}));
  EXPECT_TRUE(StoreNothing(links[0]).ok());
  links = restart_in(SiteBadge("site", {"site-0", "site-1", "site-2", "added"}));
  EXPECT_TRUE(StoreNothing(links[0]).ok());
}

}  // namespace
}  // namespace ripplemap
