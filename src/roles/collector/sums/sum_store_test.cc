#include "roles/collector/sums/sum_store.h"

#include <gmock/gmock.h>

#include "formats/records/codec.h"
#include "formats/sums/host_sum.h"
#include "roles/collector/store/small_file.h"
#include "roles/collector/testing/memory_disk.h"

namespace ripplemap {
namespace {

constexpr SpanId kFirst = FirstSpanOf(SumBlock::kLongest * 20);
constexpr SpanId kSpans = 10 * kSegmentSpans;
constexpr uint32_t kRoutesOfBatch = 50;

class Summing : public testing::Test {
 protected:
  using Connections = std::map<std::tuple<std::string, Address, uint16_t>, uint64_t>;

  // In each span, it calls as many addresses, which are new ones if it scans.
  void Record(const std::string& host, bool scans) {
    for (SpanId span = kFirst; span < kFirst + kSpans; ++span) {
      Batch batch = {.header = {.piece = {span, host, 1}, .seal = Seal()}};
      for (uint32_t i = 0; i < kRoutesOfBatch; ++i) {
        const Address server = Address::FromV4(0x64000000 + i + (scans ? span % kSpans * kRoutesOfBatch : 0));
        batch.flows.push_back({.ends = {Address::FromV4(0x0a000001), server, 40000, 22},
                               .start = SpanStart(span) + i,
                               .direction = Direction::kOutbound});
        ++recorded_[{host, server, 22}];
      }
      const CheckedBatch checked(EncodeBatch(batch));
      store_.Append(std::array{&checked});
    }
  }

  static void WriteFiles(SumStore& sums) {
    sums.Maintain({});
    sums.Maintain({});
  }

  Connections Ask(SumStore& sums) {
    pb::SumRequest request;
    *request.mutable_stints() = sums.Survey({kFirst, kFirst + kSpans}).stints();
    Connections found;
    size_t batches = 0;
    sums.Sum(request, [&](const pb::SumReply& reply) {
      for (const auto& [span, count] : reply.batches()) batches += count;
      for (const pb::Stint& stint : reply.stints()) {
        HostSum sum;
        sum.AddEncoded(stint.sum(), 0);
        heaviest_part_ = std::max(heaviest_part_, sum.weight());
        for (const auto& [key, row] : sum.rows)
          found[{stint.host(), key.server, key.port}] += row.connections;
      }
    });
    EXPECT_EQ(batches, request.stints_size() * kSpans);
    return found;
  }

  // By name, the weight of all the sums in each file.
  std::map<std::string, size_t> Files() {
    std::map<std::string, size_t> files;
    for (const Disk::Entry& file : disk_.List()) {
      if (!SumBlock::CanRead(file.name)) continue;
      pb::Holdings holdings;
      EXPECT_TRUE(holdings.ParseFromString(LoadSmallFile(disk_, file.name).value()));
      size_t& weight = files[file.name];
      for (const pb::Stint& stint : holdings.stints()) weight += HostSum::WeightOf(stint.sum());
    }
    return files;
  }

  MemoryDisk disk_;
  BatchStore store_{disk_};
  Connections recorded_;
  size_t heaviest_part_ = 0;
};

TEST_F(Summing, AScanIsLeftOutOfLongFilesAndStillAnsweredExactly) {
  Record("quiet", /*scans=*/false);
  Record("scanner", /*scans=*/true);
  constexpr size_t kLimit = 1000;  // over a minute of the scan
  SumStore sums(disk_, store_, {.of_stint = kLimit});
  EXPECT_EQ(Ask(sums), recorded_);
  WriteFiles(sums);
  EXPECT_THAT(Files(), testing::SizeIs(10 + 2 + 1));
  EXPECT_THAT(Files(), testing::Each(testing::Pair(
                           testing::_, testing::AllOf(testing::Ge(kRoutesOfBatch), testing::Le(kLimit)))));
  EXPECT_EQ(Ask(sums), recorded_);
  EXPECT_LE(heaviest_part_, 2 * kLimit);
}

TEST_F(Summing, ManyHostsTogetherKeepToTheLimit) {
  for (int i = 0; i < 8; ++i) Record(fmt::format("h{}", i), /*scans=*/i == 0);
  constexpr size_t kLimit = 4 * kRoutesOfBatch;
  SumStore sums(disk_, store_, {.in_all = kLimit});
  WriteFiles(sums);
  EXPECT_THAT(Files(), testing::Each(testing::Pair(testing::_, testing::Le(kLimit))));
  EXPECT_EQ(Ask(sums), recorded_);
  EXPECT_LE(heaviest_part_, 2 * kLimit);
}

TEST_F(Summing, AHeavySumInAFileOfTheFirstVersionIsNeverDecoded) {
  Record("scanner", /*scans=*/true);
  SumStore unlimited(disk_, store_, {});
  WriteFiles(unlimited);
  for (const auto& [name, weight] : Files()) {
    SaveCache(disk_, name.substr(0, name.size() - 1) + "1", LoadSmallFile(disk_, name).value());
    disk_.Remove(name);
  }
  constexpr size_t kLimit = 1000;
  SumStore sums(disk_, store_, {.of_stint = kLimit});
  EXPECT_EQ(Ask(sums), recorded_);
  EXPECT_LE(heaviest_part_, 2 * kLimit);
  WriteFiles(sums);
  EXPECT_THAT(Files(), testing::Each(testing::Pair(testing::EndsWith("2"), testing::Le(kLimit))));
  EXPECT_EQ(Ask(sums), recorded_);
}

}  // namespace
}  // namespace ripplemap
