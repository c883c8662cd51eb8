#include "engine/catalog/lease_book.h"
#include "engine/catalog/test_leases.h"
#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// front is a workload with one pod.
class Moving : public EstateTest {
 protected:
  Moving() {
    pb::Catalog data = TestCatalog();
    *data.mutable_services(kFront) =
        FromText<pb::Catalog::Service>(R"(name: "front" source: "k" leased: true)");
    book_.SetCatalog(Catalog(data));
    mapper_ = std::make_unique<Mapper>(book_.catalog(), MapperOptions());
    Tell(R"(workloads { name: "front" source: "k" kubernetes {} })");
    MoveTo(kApp);
  }

  void Tell(const std::string& leases, const std::string& doubt = "") {
    book_.Apply(
        FromText<pb::Leases>(fmt::format(R"(sources {{ name: "k" doubt: "{}" }} {})", doubt, leases)));
    mapper_->SetCatalog(book_.catalog());
  }
  // The last pod's lease is forgotten at once.
  void MoveTo(HostId host) {
    Tell(fmt::format(
        R"(instances {{ id: "p" pod_uid: "{0}" source: "k" workload: "front" host: "{1}" addresses: "10.244.0.{0}" }})",
        ++pods_, host == kNoHost ? "" : catalog_->host(host).name()));
  }

  LeaseBook book_;
  int pods_ = 0;
};

TEST_F(Moving, EvidenceAddsUpOverInstances) {
  int pods = 0;
  for (; pods < 10 && Edges().empty(); ++pods) {
    MoveTo(kData);
    MoveTo(kApp);
    evidence_ = {MarksFor(kFrontCallsStore, 1)};
    Pass(kMinute);
  }
  EXPECT_GT(pods, 2);
  EXPECT_THAT(Edges(), Contains("front calls store"));
}

TEST_F(Moving, AnEdgeStaysFreshAndExplainsTheCallsFromItsOldHost) {
  Prove();
  MoveTo(kData);
  std::swap(flows_[kApp], flows_[kData]);
  Pass(kHour);
  EXPECT_THAT(Edges(), Contains("front calls store"));
  EXPECT_THAT(map_.unexplained(), IsEmpty());
}

TEST_F(Moving, ARenamedClustersCallsFollowItsWorkloads) {
  flows_[kApp].push_back(CallsBy({kFront}, kSide));
  Prove();
  Pass(2 * kMinute);
  const auto from = [](const char* name) {
    return Contains(testing::Property(&pb::Unexplained::from, name));
  };
  ASSERT_THAT(map_.unexplained(), from("front"));
  flows_[kApp].clear();
  pb::Catalog data = book_.catalog()->listed().data();
  data.clear_leases();
  data.set_version(data.version() + 1);
  *data.add_services() =
      FromText<pb::Catalog::Service>(R"(name: "east/front" source: "k/east" leased: true)");
  book_.SetCatalog(Catalog(data));
  const std::string east = R"(sources { name: "k/east" }
      workloads { name: "east/front" source: "k/east" origins: "front" kubernetes { cluster: "east" } })";
  Tell(east);
  Pass(2 * kMinute);
  EXPECT_THAT(map_.unexplained(), from("front")) << "a cluster is still watched under that name";
  EXPECT_THAT(Edges(), Contains("front calls store"));
  Tell(east, "it has yet to tell this leader what it has");
  Pass(3 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
  EXPECT_EQ(map_.unexplained_size(), 2);
  EXPECT_THAT(map_.unexplained(), from("east/front"));
  EXPECT_THAT(map_.unexplained(), testing::Not(from("front")));
}

TEST_F(Moving, ACallIsListedOnceThoughItsServerGotItsLeaseLater) {
  const auto call = [&](ServiceId to) { return At("10.244.0.2", 80, CallsBy({kStore}, to)); };
  const auto servers = [&] {
    std::vector<std::string> names;
    for (const pb::Unexplained& entry : map_.unexplained())
      names.push_back(entry.to() + entry.server_address());
    return names;
  };
  flows_ = {{kData, {call(kNoService)}}};
  Pass(kMinute);
  flows_.clear();
  Pass(kHour);
  ASSERT_THAT(servers(), ElementsAre("10.244.0.2"));
  MoveTo(kApp);
  Pass(2 * kMinute);
  EXPECT_THAT(servers(), ElementsAre("front"));
  flows_ = {{kData, {call(kFront)}}};
  Pass(2 * kMinute);
  flows_.clear();
  MoveTo(kNoHost);
  Pass(2 * kMinute);
  EXPECT_THAT(servers(), ElementsAre("front"));
}

TEST_F(Moving, AVanishedCallGoesThoughNoInstanceLastsADay) {
  Prove();
  flows_[kApp].clear();
  for (int hour = 0; hour < 26; ++hour) {
    ASSERT_EQ(Edges().empty(), hour > 24) << hour;
    MoveTo(hour % 2 == 0 ? kData : kApp);
    Pass(kHour);
  }
}

TEST_F(Moving, ADayWithoutRecordsIsNoSilenceOnTheNextHostEither) {
  Prove();
  Pass(25 * kHour);
  flows_.clear();
  Pass(25 * kHour);
  MoveTo(kData);
  flows_ = {{kApp, {}}, {kData, {}}};
  Pass(kHour);
  EXPECT_THAT(map_.removed(), IsEmpty());
}

TEST_F(Moving, APodsSilenceOnAPartlyWatchedHostRemovesNothing) {
  Prove();
  flows_[kApp].clear();
  pb::HostReport report = ReportOf(kApp);
  report.mutable_summary()->set_ignores_interfaces(true);
  flows_.erase(kApp);
  for (Micros passed = 0; passed < 26 * kHour; passed += kMinute) {
    report.set_span(span_ + kMinute / kSpanLength);
    mapper_->Absorb(report);
    Pass(kMinute);
  }
  EXPECT_THAT(map_.removed(), IsEmpty());
  EXPECT_THAT(map_.untested(),
              Contains(testing::Property(&pb::Untested::reason, HasSubstr("isn't watched"))));
}

TEST_F(Moving, AJobKeepsItsEdgesBetweenItsRuns) {
  Prove();
  flows_[kApp].clear();
  MoveTo(kNoHost);
  Pass(3 * kDay);
  EXPECT_THAT(Edges(), Contains("front calls store, stale"));
}

TEST_F(Moving, AJobLosesACallThatADayOfItsRunsDidNotMake) {
  Prove();
  flows_[kApp].clear();
  for (int hour = 0; hour < 28; ++hour) {
    if (hour != 25 && hour != 26) {
      ASSERT_EQ(Edges().empty(), hour > 24) << hour;
    }
    MoveTo(kNoHost);
    Pass(kHour - kMinute);
    MoveTo(hour % 2 == 0 ? kData : kApp);
    Pass(kMinute);
  }
  EXPECT_EQ(tests_.back().outcome(), "removed");
}

TEST_F(Moving, ARareJobLosesACallAfterThreeRecordedRuns) {
  Prove();
  flows_ = {{kApp, {}}};
  MoveTo(kNoHost);
  Pass(kDay);
  for (const HostId host : {kApp, kData, kData, kApp, kApp}) {
    ASSERT_THAT(map_.removed(), IsEmpty());
    MoveTo(host);
    Pass(kMinute);
    MoveTo(kNoHost);
    Pass(kDay);
  }
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Moving, AJobKeepsACallThatOneRunADayMakes) {
  Prove();
  const auto calls = std::exchange(flows_[kApp], {});
  for (int hour = 0; hour < 72; ++hour) {
    MoveTo(kNoHost);
    Pass(kHour - kMinute);
    MoveTo(kApp);
    if (hour % 24 == 23) flows_[kApp] = calls;
    Pass(kMinute);
    flows_[kApp].clear();
  }
  EXPECT_THAT(map_.removed(), IsEmpty());
}

TEST_F(Moving, APodsCallsStayListedWhenItsNodeHasGone) {
  Pass(kMinute);
  flows_.erase(kApp);
  pb::Catalog data = book_.catalog()->data();
  data.set_version(2);
  data.mutable_hosts(kApp)->set_retired(true);
  for (const ServiceId id : book_.catalog()->listed().ServicesOn(kApp))
    data.mutable_services(static_cast<int>(id))->set_retired(true);
  book_.SetCatalog(Catalog(data));
  MoveTo(kNoHost);
  Pass(kHour);
  ASSERT_EQ(map_.unexplained_size(), 1);
  EXPECT_EQ(map_.unexplained(0).from(), "front");
}

TEST_F(Moving, WhileItsSourceIsInDoubtItIsNeitherHeldNorRemoved) {
  Prove();
  flows_[kApp].clear();
  Tell("", "connection refused");
  Pass(2 * kDay);
  EXPECT_THAT(map_.removed(), IsEmpty());
  EXPECT_THAT(map_.untested(),
              Contains(testing::Property(&pb::Untested::reason, HasSubstr("connection refused"))));
  EXPECT_EQ(JoinShares(BarePlan(*book_.catalog(), kApp)).instances().rbegin()->budget_ppm(), 0U);
}

TEST_F(Moving, ACalleesRuleFollowsItsCallersNewAddress) {
  *wishes_.add_list() = FromText<pb::Wish>(
      fmt::format("kind: ON_REPLIES caller: {} service: {} servers: {} rule {{ share: 1 odds: 1 }}",
                  ServiceId{kFront}, ServiceId{kStore}, HostId{kData}));
  Pass(5 * kMinute);
  plans_.clear();
  MoveTo(kApp);
  Pass(kMinute);
  ASSERT_THAT(plans_, ElementsAre(testing::Key(kData)));
  EXPECT_THAT(plans_[kData].instances(0).on_replies().at(0).client_addresses(), ElementsAre("10.244.0.2"));
}

// front has no instance yet, but its program calls.
class Adopted : public Moving {
 protected:
  Adopted() {
    MoveTo(kNoHost);
    flows_[kApp] = {CallsBy({}, kStore)};
    flows_[kApp][0].mutable_owner()->set_name("web");
    Pass(kMinute);
  }
  void Adopt(const std::string& known_by) {
    Tell(fmt::format(
        R"(instances {{ id: "p" source: "k" workload: "front" host: "app" seen_as: "web" start_us: {} {} }})",
        SpanStart(span_), known_by));
  }
  void Amend(const std::function<void(pb::Catalog&)>& edit) {
    pb::Catalog data = book_.catalog()->data();
    data.set_version(data.version() + 1);
    edit(data);
    book_.SetCatalog(Catalog(data));
    mapper_->SetCatalog(book_.catalog());
  }
  void List(const std::string& workload) {
    Amend([&](pb::Catalog& data) {
      *data.mutable_services(kFront) = FromText<pb::Catalog::Service>(fmt::format(
          R"(name: "front" port: 80 hosts: "app" instances {{ hosts: "app" seen_as: "web" listed_us: {} {} }})",
          SpanStart(span_), workload));
    });
  }
  std::vector<std::string> CallersAfter(const std::vector<pb::HostSummary::Flow>& flows) {
    flows_[kApp] = flows;
    Pass(5 * kMinute);
    std::vector<std::string> lines;
    for (const pb::Unexplained& entry : map_.unexplained())
      lines.push_back(
          fmt::format("{}{} [{}]", entry.from(), entry.owner(), fmt::join(entry.candidates(), " ")));
    return lines;
  }
};

TEST_F(Adopted, ItsEarlierCallsAreItsServices) {
  Adopt(R"(container: "web")");
  EXPECT_THAT(CallersAfter({}), ElementsAre("front [front]"));
  EXPECT_THAT(CallersAfter({CallsBy({kFront}, kStore)}), ElementsAre("front [front]"));
}

TEST_F(Adopted, ByItsPortItIsOnlySuspectedOfThoseThatItDoesNotRepeat) {
  Adopt("host_ports { port: 80 }");
  EXPECT_THAT(CallersAfter({}), ElementsAre("web [front]"));
  EXPECT_THAT(CallersAfter({CallsBy({kFront}, kStore)}), ElementsAre("front [front]"));
}

TEST_F(Adopted, OrListedLateItsEarlierCallsAreItsServices) {
  List(R"(program { container: "web" })");
  EXPECT_THAT(CallersAfter({}), ElementsAre("front [front]"));
}

TEST_F(Adopted, OrListedLateByItsPortItTakesOnlyTheCallsThatItRepeats) {
  List("");
  EXPECT_THAT(CallersAfter({}), ElementsAre("web [front]"));
  EXPECT_THAT(CallersAfter({CallsBy({kFront}, kStore)}), ElementsAre("front [front]"));
}

TEST_F(Adopted, AndThenRenamedItsCallsTakeTheNewName) {
  Adopt(R"(container: "web")");
  CallersAfter({CallsBy({kFront}, kStore)});
  Prove();
  ASSERT_THAT(Edges(), Contains("front calls store"));
  const auto shop = static_cast<ServiceId>(catalog_->service_count());
  Amend([](pb::Catalog& data) {
    *data.add_services() = FromText<pb::Catalog::Service>(
        R"(name: "shop" port: 80 hosts: "app" instances { hosts: "app" program { container: "web" } })");
    *data.mutable_services(kFront)->mutable_instances() = data.services().rbegin()->instances();
    data.mutable_services(kFront)->mutable_instances(0)->add_heirs("shop");
  });
  MoveTo(kNoHost);
  EXPECT_THAT(CallersAfter({}), ElementsAre("shop [shop]"));
  EXPECT_THAT(Edges(), IsEmpty()) << "no edge keeps the old name";
  EXPECT_THAT(CallersAfter({CallsBy({shop}, kStore)}), ElementsAre("shop [shop]"));
  flows_[kData] = {CallsBy({kStore}, kFront)};  // as from a detector that is behind
  Pass(kMinute);
  EXPECT_THAT(map_.unexplained(), Contains(testing::Property(&pb::Unexplained::to, "shop")));
}

TEST_F(Adopted, AndThenSplitItsEdgesAreStaleUntilTheyAreBorneOut) {
  Adopt(R"(container: "web")");
  CallersAfter({CallsBy({kFront}, kStore)});
  Prove();
  const auto is_stale = testing::Property(&pb::Edge::stale, true);
  ASSERT_THAT(map_.edges(), testing::AllOf(testing::Not(IsEmpty()), testing::Each(testing::Not(is_stale))));
  Amend([](pb::Catalog& data) {
    data.mutable_services(kFront)->MergeFrom(FromText<pb::Catalog::Service>(
        R"(instances { hosts: "app" } instances { hosts: "data" heirs: "front-staging" })"));
  });
  Pass(kSpanLength);
  EXPECT_THAT(map_.edges(), testing::AllOf(testing::Not(IsEmpty()), testing::Each(is_stale)));
}

TEST_F(Adopted, ItsServersRowFromBeforeItHadANameIsNoSecondCall) {
  const auto bytes = [&](HostId host) {
    const Address address = Address::Parse(catalog_->host(host).addresses(0)).value_or(Address());
    return std::string(address.bytes.begin(), address.bytes.end());
  };
  auto unnamed = FromText<pb::HostSummary::Flow>("inbound: true requests: 60");
  unnamed.set_service(kNoService);
  unnamed.set_address(bytes(kData));
  unnamed.set_port(catalog_->PortsOf(kStore).at(0));
  unnamed.set_client_address(bytes(kApp));
  const auto named = std::exchange(flows_[kData], {unnamed});
  Pass(kMinute);
  flows_[kData] = named;
  Adopt(R"(container: "web")");
  EXPECT_THAT(CallersAfter({CallsBy({kFront}, kStore)}), ElementsAre("front [front]"));
}

TEST_F(Adopted, AnotherProgramOfThatNameStaysListed) {
  Adopt("host_ports { port: 80 }");
  EXPECT_THAT(CallersAfter({flows_[kApp][0], CallsBy({kFront}, kStore)}),
              testing::UnorderedElementsAre("front [front]", "web []"));
}

class Outage : public Moving {
 protected:
  Outage() {
    Prove();
    EXPECT_EQ(RateAfter(5 * kMinute, 600), 10);
    Tell("", "connection refused");
  }
  double RateAfter(Micros time, uint32_t calls) {
    flows_[kApp] = {CallsBy({kFront}, kStore, calls)};
    Pass(time);
    double rate = map_.edges(0).calls_per_s();
    mapper_->DrawRates([&](SectionKey, pb::Map& section) {
      if (!section.edges().empty()) rate = section.edges(0).calls_per_s();
    });
    return rate;
  }
  // It is told a minute early, so that no count is from after it.
  void End(Micros length, const std::string& news = "") {
    const Micros end = SpanStart(span_ + 13);
    book_.Apply(FromText<pb::Leases>(fmt::format(
        R"(sources {{ name: "k" doubted_from_us: {} doubted_until_us: {} }} {})", end - length, end, news)));
    mapper_->SetCatalog(book_.catalog());
  }
};

TEST_F(Outage, CountsFromALongOneGiveNoRate) {
  EXPECT_EQ(RateAfter(5 * kMinute, 300), 0) << "a new pod, which has no name, makes the others";
  End(6 * kMinute);
  EXPECT_EQ(RateAfter(kMinute, 300), 0);
  EXPECT_EQ(RateAfter(kMinute, 600), 10);
}

TEST_F(Outage, ARateThatWasSteadyThroughAShortOneIsKnownAtOnce) {
  End(kMinute);
  EXPECT_EQ(RateAfter(kMinute, 600), 10);
}

TEST_F(Outage, ARateThatFellInItIsNot) {
  End(kMinute);
  EXPECT_EQ(RateAfter(kMinute, 300), 0);
}

TEST_F(Outage, NorIsThatOfAServiceWithANewPod) {
  End(kMinute,
      fmt::format(R"(instances {{ id: "new" source: "k" workload: "front" host: "app" start_us: {} }})",
                  SpanStart(span_)));
  EXPECT_EQ(RateAfter(kMinute, 600), 0);
}

}  // namespace
}  // namespace ripplemap
