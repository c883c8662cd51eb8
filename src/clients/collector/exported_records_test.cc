#include "clients/collector/exported_records.h"

#include <gmock/gmock.h>

#include "formats/records/export_boot.h"
#include "formats/records/unanswered.h"

namespace ripplemap {
namespace {
using testing::ElementsAre;
using testing::IsEmpty;

using Piece = std::vector<Batch>;

Piece Listing(const std::vector<Micros>& starts, uint16_t port = 1) {
  Piece piece(1);
  for (const Micros start : starts) piece[0].flows.push_back({.ends = {.client_port = port}, .start = start});
  return piece;
}

Piece BareCount(uint64_t log, uint64_t share, uint32_t count) {
  return {{.header = {.piece = {.boot = log * -kBitsOfLog + share * -kBitsOfShare}},
           .census = {{.count = count}}}};
}

// Each share is a further piece of one collector's.
Piece Counting(uint64_t share, std::vector<CountedConnection> connections, Doubt doubt = Doubt::kConfirmed) {
  Piece piece = BareCount(1, share, connections.size());
  piece[0].census[0].connections = std::move(connections);
  piece[0].census[0].doubt = doubt;
  return piece;
}

// How many connections each piece still lists or counts.
std::vector<size_t> Kept(std::vector<Piece> pieces) {
  KeepEachRecordOnce(pieces);
  std::vector<size_t> counts(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) {
    for (const Batch& batch : pieces[i]) {
      counts[i] += batch.flows.size();
      for (const CensusRecord& record : batch.census) counts[i] += record.count;
    }
  }
  return counts;
}

TEST(ExportedRecords, ConnectionsFromOnePortArePairedOffBetweenPieces) {
  std::vector pieces = {Listing({10'000, 20'000}), Listing({0, 10'000, 20'000}),
                        Listing({300, 10'300, 20'300})};
  KeepEachRecordOnce(pieces);
  EXPECT_EQ(pieces[0].at(0).flows.size(), 2);
  EXPECT_THAT(pieces[1].at(0).flows, ElementsAre(testing::Field(&FlowRecord::start, 0)));
  EXPECT_THAT(pieces[2], IsEmpty());
}

// The second was sealed again after a crash.
TEST(ExportedRecords, OneCollectorsCountsAddUpAndCopiesDoNot) {
  EXPECT_THAT(Kept({BareCount(1, 1, 100), BareCount(1, 1, 100), BareCount(1, 2, 60), BareCount(2, 1, 170),
                    BareCount(1, 3, 10)}),
              ElementsAre(100, 0, 60, 10, 0));
}

TEST(ExportedRecords, AConnectionThatIsOpenInTwoPiecesOfASpanCountsOnce) {
  EXPECT_THAT(Kept({Counting(1, {{1}, {2}}), Counting(2, {{2}, {3}})}), ElementsAre(2, 1));
  EXPECT_THAT(Kept({Counting(1, {{1, 1000}}), Counting(2, {{1}})}), ElementsAre(1, 0));
  EXPECT_THAT(Kept({Counting(1, {{1}}), Counting(2, {{1, 1000}})}), ElementsAre(1, 0));
}

TEST(ExportedRecords, APortThatIsUsedAgainCountsAgain) {
  EXPECT_THAT(Kept({Counting(1, {{1, 0}}), Counting(2, {{1, 0}, {1, 1000}}), Counting(3, {{1, 3000}})}),
              ElementsAre(1, 1, 1));
  Piece both = Counting(1, {{1}});
  both[0].flows = Listing({kSecond})[0].flows;
  EXPECT_THAT(Kept({both, both}), ElementsAre(2, 0));
}

TEST(ExportedRecords, AFlowThatAnotherCollectorOnlyCountedIsListedAndNotCounted) {
  EXPECT_THAT(Kept({Counting(1, {{1, 1000}, {2, 1000}}), Listing({kSecond})}), ElementsAre(1, 1));
  EXPECT_THAT(Kept({Counting(1, {{1, 1000}}), Listing({3 * kSecond})}), ElementsAre(1, 1));
}

TEST(ExportedRecords, AConnectionIsCountedWhereItIsConfirmed) {
  std::vector pieces = {Counting(1, {{1}}, Doubt::kHandshake), Counting(2, {{1}})};
  EXPECT_THAT(Kept(pieces), ElementsAre(0, 1));
  KeepEachRecordOnce(pieces);
  EXPECT_THAT(pieces[0].at(0).census, IsEmpty());
}

TEST(ExportedRecords, AnOlderCollectorsCountAddsOnlyWhatItHasMore) {
  EXPECT_THAT(Kept({BareCount(2, 1, 3), Counting(1, {{1}, {2}})}), ElementsAre(1, 2));
}

TEST(ExportedRecords, NewFlowsKeepTheirDoubt) {
  std::vector pieces = {Listing({0}, 1), Listing({0}, 2), Listing({0}, 2)};
  for (Piece& piece : pieces) piece[0].census = {Unanswered::MarkOf({}, Direction::kOutbound)};
  KeepEachRecordOnce(pieces);
  for (const size_t i : {0, 1}) EXPECT_TRUE(Unanswered(pieces[i]).Has(pieces[i].at(0).flows.at(0)));
  EXPECT_THAT(pieces[2], IsEmpty());
}

}  // namespace
}  // namespace ripplemap
