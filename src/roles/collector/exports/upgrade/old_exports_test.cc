// The files of 0.3.1 are laid out here byte by byte, so that no change to today's types can alter them.
//
// testdata/0.5.0 has what that release's collectors left when they were killed: one's folder `exporters`, and
// a peer's copy of its log. The exporter had sent both directions of 50 connections to 10.20.0.2:5432, 10
// refusals, an open connection, a UDP flow, and an open connection to the unlisted 10.40.0.1:443.
#include "roles/collector/exports/upgrade/old_exports.h"

#include <xxhash.h>

#include "formats/netflow/ingest/testing/assembler_fixture.h"
#include "proto/waiting.pb.h"

namespace ripplemap::netflow {
namespace {
namespace fs = std::filesystem;

std::string Little(uint64_t value, size_t length) {
  std::string bytes = Bytes(value, length);
  std::ranges::reverse(bytes);
  return bytes;
}

std::string V4(uint32_t address) { return Bytes(0, 10) + Bytes(0xffff, 2) + Bytes(address, 4); }
std::string V6(uint8_t last) { return Bytes(0xfd, 1) + Bytes(last, 15); }

// An inbound start, 1 s into its span.
std::string Inbound(uint64_t addresses, uint16_t client_port, bool v6) {
  return Little(addresses, 8) + Little(client_port, 2) + Little(kService, 2) + Little(2000, 4) +
         Little(1'500'000 << 3 | (v6 ? 5 : 1), 4);
}

std::string Entry(const pb::WaitingRecords& records) {
  const std::string bytes = records.SerializeAsString();
  return Little(bytes.size(), 8) + Little(XXH3_64bits(bytes.data(), bytes.size()), 8) + bytes;
}

std::string TwoEntriesAndATornOne() {
  pb::WaitingRecords first;
  first.set_host("b");
  first.set_first(true);
  first.set_starts(Inbound(uint64_t{kB} << 32 | kA, 1, false) + Inbound(0, 2, true));
  first.set_v6_pairs(V6(1) + V6(9));
  pb::WaitingRecords second;
  second.set_host("b");
  second.set_starts(Inbound(1, 3, true) + Inbound(0, 4, true));
  second.set_v6_pairs(V6(2) + V6(9));
  pb::WaitingRecords::Flow& refused = *second.add_refused();
  refused.set_ends(V4(kA) + V4(kB) + Little(5, 2) + Little(kService, 2));
  refused.set_direction(1);
  refused.set_start(kT + kSecond);
  pb::WaitingRecords::Flow& datagrams = *second.add_active() = refused;
  datagrams.set_udp(true);
  datagrams.set_client_sent(true);
  datagrams.set_server_sent(true);
  return Entry(first) + Entry(second) + Entry(first).substr(0, 30);
}

class Upgrade : public Assembly {
 protected:
  void Copy(const std::string& name) {
    fs::copy(SOURCE_DIR "/src/roles/collector/exports/upgrade/testdata/0.5.0/" + name, data_.path() / name,
             fs::copy_options::recursive);
  }
  void Convert(const std::function<void()>& await_stored = [] {}) {
    StoreOldExports(data_.path(), drops_, Sink(), await_stored);
  }

  // How many records of each kind the host db has.
  std::map<std::string, size_t> Stored() const {
    std::map<std::string, size_t> kinds;
    for (const auto& [key, batch] : batches_) {
      if (key.first != "db") continue;
      const Unanswered unanswered(std::span(&batch, 1));
      for (const FlowRecord& flow : batch.flows)
        ++kinds[flow.refused ? "refused" : unanswered.MayHave(flow) ? "unanswered" : "connection"];
      for (const CensusRecord& record : batch.census) kinds[record.udp ? "udp" : "open"] += record.count;
      ++kinds[!batch.header.seal ? "unsealed" : batch.header.seal->lossy() ? "incomplete" : "complete"];
    }
    return kinds;
  }
  static auto IsAllThatWaited(const std::string& pieces) {
    using testing::Pair;
    return testing::UnorderedElementsAre(Pair("connection", 50), Pair("refused", 10), Pair("open", 1),
                                         Pair("udp", 1), Pair(pieces, testing::Ge(1)));
  }

  TemporaryFolder data_;
  const fs::path log_ = data_.path() / "exporters/waiting/00000000000000000000.v3";
};

TEST_F(Upgrade, TheLogOf050IsStoredWholeAndThenDeleted) {
  Copy("exporters");
  Convert();
  EXPECT_THAT(Stored(), IsAllThatWaited("incomplete"));
  EXPECT_FALSE(exists(log_.parent_path()) || exists(data_.path() / "exporters/waiting.tally"));
  EXPECT_EQ(Counted("dropped_records", "damaged log"), 0);
}

TEST_F(Upgrade, SoIsThatOf040WhichDiffersInItsName) {
  Copy("exporters");
  rename(log_, fs::path(log_).replace_extension(".v2"));
  Convert();
  EXPECT_THAT(Stored(), IsAllThatWaited("incomplete"));
}

TEST_F(Upgrade, SoIsAPeersCopyButItsPiecesGetNoSeal) {
  Copy("flows");
  Convert();
  EXPECT_THAT(Stored(), IsAllThatWaited("unsealed"));
  EXPECT_FALSE(exists(data_.path() / "flows/copies"));
}

TEST_F(Upgrade, ALogIsKeptWhileItCannotBeReadOrStored) {
  Copy("exporters");
  rename(log_, data_.path() / "away");
  create_symlink(log_, log_);
  EXPECT_THROW(Convert(), Error);
  ASSERT_TRUE(is_symlink(log_));
  rename(data_.path() / "away", log_);
  EXPECT_THROW(Convert([] { throw Error("no peer"); }), Error);
  batches_.clear();
  Convert();
  EXPECT_THAT(Stored(), IsAllThatWaited("incomplete"));
}

TEST_F(Upgrade, DamageToALogCostsOnlyItsEntryAndIsCounted) {
  Copy("exporters");
  const std::string intact = ReadFile(log_);
  for (size_t at = 0; at < intact.size(); ++at) {
    std::string bytes = intact;
    bytes[at] ^= 1;
    create_directories(log_.parent_path());
    WriteFile(log_, bytes);
    batches_.clear();
    const uint64_t before = drops_.Totals().at(Drops::NameOf(Drop::kDamagedLog));
    Convert();
    ASSERT_EQ(Stored()["connection"], 45) << at;  // each entry has five, and a refusal
    ASSERT_GE(drops_.Totals().at(Drops::NameOf(Drop::kDamagedLog)), before + 6) << at;
  }
}

TEST_F(Upgrade, TheUndecidedFlowsTheTemplatesAndTheSequenceOf050AreRead) {
  Copy("exporters");
  const fs::path folder = data_.path() / "exporters";
  pb::FlowExports config;
  ParseYaml("exporters: [{address: 10.9.0.1}]", "", config);
  std::deque<Exporter> exporters = Account(folder, drops_, metrics_).RecallExporters(config);
  Shelf shelf(store_);
  const Micros now = 1'800'000'000 * kSecond;
  Intake intake(config, exporters, shelf, /*run=*/1, now, [](const auto&) {});
  EXPECT_EQ(TakeInUndecided(folder, {*Address::Parse("10.9.0.1")}, intake, drops_, now),
            folder / "undecided.v1");
  StreamPlaces places;
  exporters[0].AddPlaces(places);
  ASSERT_EQ(places.size(), 1);
  const std::string record = Bytes(kA, 4) + Bytes(kB, 4) + Bytes(1, 2) + Bytes(80, 2) + Bytes(6, 1) +
                             Bytes(kWhole, 1) + Bytes(now / kMillisecond, 8) + Bytes(now / kMillisecond, 8);
  // 113 records had come.
  intake.Receive(0, places[0].session(),
                 BuildMessage({.protocol = kIpfix, .sequence = 120, .export_time = now}, Set(256, record)),
                 now);
  intake.Advance(now);
  std::vector<std::string> servers;
  while (const auto taken = shelf.Take(kMaxSpan)) {
    ReadFlowRows(taken->rows.value(), [&](size_t, Micros, std::span<Flow> flows) {
      for (const Flow& flow : flows)
        servers.push_back(fmt::format("{}:{}", flow.real_destination.ToString(), flow.real_destination_port));
    });
  }
  EXPECT_THAT(servers, testing::ElementsAre("10.40.0.1:443", "10.0.0.2:80"));
  EXPECT_EQ(Counted("dropped_records", "collector down"), 7);
}

TEST_F(Upgrade, WaitingExportsOfTheFirstFormatAreStoredWhole) {
  const fs::path file = log_.parent_path() / fmt::format("{}-00000000000000ab.v1", kSpan);
  create_directories(file.parent_path());
  WriteFile(file, TwoEntriesAndATornOne());
  Convert();
  EXPECT_FALSE(exists(file));
  const Batch& batch = batches_.at({"b", kSpan});
  std::set<std::tuple<uint16_t, std::string, bool>> flows;
  for (const FlowRecord& flow : batch.flows) {
    flows.emplace(flow.ends.client_port, flow.ends.client.ToString(), flow.refused);
    EXPECT_EQ(flow.start, kT + kSecond);
    EXPECT_EQ(flow.direction, Direction::kInbound);
  }
  using testing::FieldsAre;
  EXPECT_THAT(flows, testing::ElementsAre(FieldsAre(1, "10.0.0.1", false), FieldsAre(2, "fd00::1", false),
                                          FieldsAre(3, "fd00::2", false), FieldsAre(4, "fd00::1", false),
                                          FieldsAre(5, "10.0.0.1", true)));
  EXPECT_TRUE(batch.census.at(0).answered);
  for (const Batch& other : further_) EXPECT_NE(other.header.piece.span, kSpan);
  EXPECT_FALSE(Complete("b", kSpan));
}

TEST_F(Upgrade, AnExportersMemoryKeepsItsTemplatesAndItsGrownDelay) {
  const auto field = [](int number, const std::string& content) {
    return Bytes(number << 3 | 2, 1) + Bytes(content.size(), 1) + content;
  };
  std::string definition = Bytes(0x08'8002, 3);  // ID 256
  for (const FieldSpec& spec : kFields) {
    const std::string element = spec.element < 128 ? Bytes(spec.element, 1) : Bytes(spec.element << 8 | 1, 2);
    definition += field(3, Bytes(0x08, 1) + element + Bytes(0x10, 1) + Bytes(spec.length, 1));
  }
  // Format 2. IPFIX from port 1. The delay has grown to 120 s from the default of 90 s.
  WriteFile(folder_.path() / "10.0.0.2",
            Bytes(0x0802, 2) + field(2, Bytes(0x080a, 2) + field(3, definition) + Bytes(0x2801, 2)) +
                Bytes(0x20'809c9c39, 5) + Bytes(0x28'8095f52a, 5));
  Start(/*send_templates=*/false, /*delay_seconds=*/0);
  RunUntil(kT + 120 * kSecond);
  Send(0, {{}});
  RunUntil(kT + 130 * kSecond);
  EXPECT_THAT(Sealed("b", kSpan).flows, testing::SizeIs(1));
}

}  // namespace
}  // namespace ripplemap::netflow
