// What a failing disk or an outage costs is counted, and shows as a gap where its size can't be known.
#include "formats/netflow/ingest/assembler_fixture.h"

namespace ripplemap::netflow {
namespace {
namespace fs = std::filesystem;

class Outage : public Assembly {
 protected:
  // The log then has no file open.
  Outage() {
    RunUntil(kT - 10 * kSecond);
    Stop();
    Start(true);
  }

  void Stop() {
    Close();
    NoteStored();
    Seal();
  }

  // Writes to it fail until it is mended.
  void Break(const std::string& name) {
    const fs::path path = folder_.path() / name;
    fs::rename(path, aside_.path() / name);
    fs::create_symlink(path, path);
  }
  void MendAndStart() {
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(aside_.path()), {})) {
      fs::remove_all(folder_.path() / path.filename());
      fs::rename(path, folder_.path() / path.filename());
    }
    seals_ = true;
    Start(true);
    RunUntil(now_ + kSecond);
  }

  void SendThree() {
    RunUntil(kT + 2 * kSecond);
    Send(0, {{.client_port = 1}, {.client_port = 2}, {.client_port = 3}});
    RunUntil(now_ + kSecond);
  }
  // Nothing has been synced since they began to come.
  void SendThreeAndLosePower() {
    RunUntil(kT);
    fs::copy(folder_.path(), aside_.path(), fs::copy_options::recursive);
    SendThree();
  }

  void Connect() {
    assembler_->Receive(2, 9 | kOverTcp, BuildMessage({.protocol = kIpfix, .export_time = now_}, ""), now_);
  }

  size_t Stored() { return batches_[{"b", kSpan}].flows.size(); }
  std::string Shown() { return metrics_.OutsideProblems()["dropped exports"]; }

  TemporaryFolder aside_;
};

TEST_F(Outage, ATallyThatCannotBeWrittenKeepsNoRecordOutOfTheLog) {
  Break("waiting.tally");
  SendThree();
  EXPECT_FALSE(metrics_.Problems().empty());
  MendAndStart();
  EXPECT_EQ(Stored(), 3);
  EXPECT_EQ(Shown(), "");
}

TEST_F(Outage, AStopStoresWhatTheLogCannotTake) {
  for (const char* name : {"waiting.tally", "waiting"}) Break(name);
  SendThree();
  Stop();
  MendAndStart();
  EXPECT_EQ(Stored(), 3);
  EXPECT_EQ(Shown(), "");
}

TEST_F(Outage, WhatNeitherTheLogNorTheStoreTakesIsCountedOnce) {
  for (const char* name : {"waiting.tally", "waiting"}) Break(name);
  seals_ = false;
  SendThree();
  Stop();
  MendAndStart();
  MendAndStart();
  EXPECT_EQ(Shown(), "9 records (crash)");  // with the six that Start sends
}

TEST_F(Outage, AnOutdatedTallyCallsNothingLostThatWasStored) {
  SendThree();
  Start(true);
  Break("waiting.tally");
  Stop();
  MendAndStart();
  EXPECT_EQ(Stored(), 3);
  EXPECT_EQ(Shown(), "");
}

TEST_F(Outage, OverUdpAPowerCutIsCounted) {
  SendThreeAndLosePower();
  MendAndStart();
  EXPECT_EQ(Shown(), "3 records (collector down)");
}

TEST_F(Outage, OverTcpAPowerCutLeavesAGapAndAStopNone) {
  Connect();
  SendThreeAndLosePower();
  sequences_[0] -= 3;
  MendAndStart();
  Connect();
  Stop();
  MendAndStart();
  EXPECT_EQ(Shown(), "1 uncounted gap (crash)");
}

TEST_F(Outage, AnExporterThatRestartsUnheardLeavesOneGap) {
  double gaps = 0;
  for (const bool keeps_port : {true, false}) {
    Send(0, {{.start = now_}});
    RunUntil(now_ + kSecond);
    Stop();
    sequences_ = {};
    port_ += !keeps_port;
    MendAndStart();
    EXPECT_EQ(Counted("dropped_gaps", "collector down"), gaps += 3);
  }
  MendAndStart();
  RunUntil(now_ + Exporter::kLongestSilence + kSpanLength);
  EXPECT_EQ(Shown(), "6 uncounted gaps (collector down)");
}

TEST_F(Outage, SoDoesOneThatIsNeverHeardAgainButNoPortThatItHadLeft) {
  ++port_;
  for (size_t exporter = 0; exporter < 3; ++exporter) SendSets(exporter, "");
  Stop();
  StartQuietly(20);
  RunUntil(now_ + Exporter::kLongestSilence + kSpanLength, /*silent=*/1);
  EXPECT_EQ(Shown(), "1 uncounted gap (collector down)");
}

TEST_F(Outage, SoDoesADamagedAccount) {
  Stop();
  WriteFile(folder_.path() / "account", "RMF1 damaged");
  MendAndStart();
  EXPECT_EQ(Shown(), "1 uncounted gap (collector down)");
}

TEST_F(Outage, DamageToOnePlaceInTheAccountCostsNoCount) {
  const fs::path file = folder_.path() / "account";
  const uint64_t log = assembler_->account().log();
  double missed = 0;
  for (const bool at_the_end : {false, true}) {
    Stop();
    std::string bytes = ReadFile(file);
    WriteFile(file, bytes.replace(at_the_end ? bytes.size() - 8 : 0, 8, "damaged!"));
    sequences_[0] += 4;
    MendAndStart();
    EXPECT_EQ(assembler_->account().log(), log);
    EXPECT_EQ(Shown(), fmt::format("{} records (collector down)", missed += 4));
  }
}

TEST_F(Outage, ALostDiskLeavesOneGap) {
  for (int i = 0; i < 2; ++i) assembler_->account().NoteLostDisk();
  EXPECT_EQ(Counted("dropped_gaps", "collector down"), 1);
}

TEST_F(Outage, ALogThatOutlivesItsAccountIsNoLostDisk) {
  SendThree();
  const uint64_t log = assembler_->account().log();
  fs::remove(folder_.path() / "account");
  for (int run = 0; run < 2; ++run) {
    MendAndStart();
    assembler_->account().NoteLostLog(log, 3);
  }
  EXPECT_EQ(Stored(), 3);
  EXPECT_EQ(Counted("dropped_records", "lost disk"), 0);
  EXPECT_EQ(Shown(), "1 uncounted gap (collector down)");
}

}  // namespace
}  // namespace ripplemap::netflow
