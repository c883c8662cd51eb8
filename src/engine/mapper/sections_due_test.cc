// A map that is kept up section by section, beside one that is drawn whole.
#include "engine/mapper/test_clients.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;

class Sections : public EstateTest {
 protected:
  Sections() { Step(); }

  // One span, in which no rates fall due but one section's. Returns the sections that were drawn.
  std::vector<SectionKey> Step(Micros length = kSpanLength) {
    span_ += length / kSpanLength;
    for (const auto& entry : flows_) mapper_->Absorb(ReportOf(entry.first));
    evidence_.clear();
    std::vector<SectionKey> drawn;
    const RoundResult result = mapper_->Round(SpanStart(span_ + 1));
    if (!result.map) return drawn;
    map_ = *result.map;
    mapper_->DrawChanges([&](SectionKey key, const pb::Map& section) {
      drawn.push_back(key);
      sections_[key] = section;
    });
    return drawn;
  }

  // All but the rates.
  static std::vector<std::string> Entries(const pb::Map& map) {
    std::vector<std::string> entries = EdgesOf(map);
    for (const auto& entry : map.unexplained())
      entries.push_back(entry.host() + entry.from() + entry.to() + entry.transport());
    for (const auto& entry : map.untested()) entries.push_back(entry.service() + entry.reason());
    for (const auto& entry : map.removed()) entries.push_back(entry.experiment());
    entries.insert(entries.end(), map.unheard_hosts().begin(), map.unheard_hosts().end());
    for (const std::string& host : map.watched_hosts()) entries.push_back(host + " is watched");
    return entries;
  }
  void ExpectTheSameAsWhole() {
    pb::Map joined;
    for (const auto& [key, section] : sections_) joined.MergeFrom(section);
    EXPECT_EQ(Entries(joined), Entries(map_));
  }

  std::map<SectionKey, pb::Map> sections_;
};

TEST_F(Sections, AProofDrawsItsCallerAndItsHosts) {
  evidence_ = {MarksFor(kFrontCallsStore, 10)};
  EXPECT_THAT(Step(), ElementsAre(SectionOfService(kFront), SectionOfHost(kApp), kHeaderSection));
  ExpectTheSameAsWhole();
}

TEST_F(Sections, EachKindOfNewsIsInTheNextVersion) {
  pb::HostSummary::Flow from_app = CallsBy({}, kNames);
  from_app.set_inbound(true);
  from_app.add_clients(kApp);
  pb::Policy exempt;
  (*exempt.mutable_budget_ppm())["store"] = 0;
  const std::vector<std::function<void()>> changes = {
      [&] { flows_[kData].push_back(from_app); },
      [&] { flows_[kApp].push_back(CallsBy({kSide}, kNames)); },
      [&] { flows_[kApp].push_back(CallsBy({}, kStore)); },
      [&] { flows_[kData].push_back(CallsBy({kSide}, kStore)); },
      [&] { mapper_->SetPolicy(exempt); },
      [&] { mapper_->SetPolicy({}); },
  };
  for (const auto& change : changes) {
    const std::vector<std::string> before = Entries(map_);
    change();
    Step(15 * kSecond);
    EXPECT_NE(Entries(map_), before);
    ExpectTheSameAsWhole();
  }
}

TEST_F(Sections, ADoubtChangesAsSoonAsItsServersAgentCountsAsGone) {
  flows_[kApp].push_back(Datagrams(CallsBy({kSide}, kNames), Doubt::kOneWay));
  for (int minute = 0; minute < 5 * 60; ++minute) Step(kMinute);
  ASSERT_THAT(Entries(map_), testing::Contains("appsidenamesudp-unconfirmed"));
  flows_.erase(kData);
  for (int minute = 0; minute < 6; ++minute) Step(kMinute);
  EXPECT_THAT(map_.watched_hosts(), ElementsAre("app"));
  EXPECT_THAT(Entries(map_), testing::Contains("appsidenamesudp-one-way"));
  ExpectTheSameAsWhole();
}

TEST_F(Sections, WhatFadesAwayGoesInItsTurn) {
  evidence_ = {MarksFor(kFrontCallsStore, 10)};
  flows_[kApp].push_back(CallsBy({kSide}, kNames));
  Step();
  flows_[kApp].clear();
  for (int minute = 0; minute < 27 * 60; ++minute) Step(kMinute);
  EXPECT_THAT(Edges(), testing::IsEmpty());
  EXPECT_EQ(map_.unexplained_size(), 0);
  ExpectTheSameAsWhole();
}

TEST_F(Sections, AHostThatFellSilentBetweenLeadersIsDrawnAtOnce) {
  mapper_->Restore(mapper_->Save());
  mapper_->KeepDrawnMap();
  flows_.erase(kApp);
  EXPECT_THAT(Step(2 * kMinute), testing::IsSupersetOf({SectionOfService(kFront), SectionOfHost(kApp)}));
}

TEST_F(Sections, AStateAndItsChangesKeepEveryEdgeAndCountNoReportTwice) {
  constexpr ClaimKey kHalfProved = ClaimOf(kSide, ClaimKind::kCalls, kNames);
  evidence_ = {MarksFor(kFrontCallsStore, 3)};
  Step();
  const std::string state = mapper_->Save();
  const SpanId checkpoint = span_;
  evidence_ = {MarksFor(kFrontCallsStore, 10), MarksFor(kHalfProved, 3)};
  Step();
  const std::string changes = mapper_->SaveChanges();
  const std::string experiment = map_.edges(0).experiment();

  mapper_->Restore(std::array<std::string_view, 2>{state, changes});
  mapper_->KeepDrawnMap();
  EXPECT_EQ(mapper_->LastAbsorbed(kApp), checkpoint);
  span_ = checkpoint;
  evidence_ = {MarksFor(kFrontCallsStore, 10), MarksFor(kHalfProved, 3)};
  EXPECT_THAT(Step(), ElementsAre(kHeaderSection));
  EXPECT_THAT(Edges(), ElementsAre("front calls store", "front reaches store"));
  EXPECT_EQ(map_.edges(0).experiment(), experiment);
  EXPECT_EQ(mapper_->Experiments().size(), 1);
  EXPECT_THROW(mapper_->Restore(changes), Error);
}

}  // namespace
}  // namespace ripplemap
