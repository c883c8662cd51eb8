// What was proved from a span that has turned out to lack records is in doubt.
#include "engine/mapper/saved_state.h"
#include "engine/mapper/shards.h"
#include "engine/mapper/test_estate.h"
#include "engine/mapper/timestamps.h"

namespace ripplemap {
namespace {

using Retraction = EstateTest;

TEST_F(Retraction, DoubtsOnlyWhatWasProvedSinceItsSpan) {
  google::protobuf::Arena arena;
  const auto state = [&] { return DecodeStates({{mapper_->Save()}}, *catalog_, arena).at(0); };
  pb::MapperState& proved = *state();
  proved.mutable_depends()->set_last_span(span_ - 20);  // it is saved less often than the claims
  pb::MapperState::Claim& claim = *proved.mutable_depends()->add_claims();
  claim.set_key(ClaimOf(kFront, ClaimKind::kDepends, kStore));
  *claim.mutable_edge()->mutable_last_confirmed() = StampOf(SpanStart(span_));
  mapper_->Restore({{EncodeState(proved, *catalog_)}});

  for (const SpanId span : {span_ + 10, span_ - 10}) {
    pb::HostReport report;
    report.set_host(kApp);
    report.set_span(span);
    report.set_late(true);
    report.mutable_sightings()->set_retracted(true);
    mapper_->Absorb(SplitReport(report, 1)[0]);
    EXPECT_EQ(state()->depends().claims(0).edge().stale(), span < span_);
  }
}

}  // namespace
}  // namespace ripplemap
