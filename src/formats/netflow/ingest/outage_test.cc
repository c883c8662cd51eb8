// What a failing disk or an outage costs is counted, and shows as a gap where its size can't be known.
#include "formats/netflow/ingest/testing/assembler_fixture.h"

namespace ripplemap::netflow {
namespace {
namespace fs = std::filesystem;

class Outage : public Assembly {
 protected:
  Outage() {
    RunUntil(kT - 10 * kSecond);
    Close();
    Start(true);
  }

  // With the files that were put aside, if any.
  void Restart() {
    fs::copy(aside_.path(), folder_.path(),
             fs::copy_options::overwrite_existing | fs::copy_options::recursive);
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(aside_.path()), {}))
      fs::remove(path);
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
    Receive(2, 9 | kOverTcp, BuildMessage({.protocol = kIpfix, .export_time = now_}, ""), now_);
  }

  size_t Stored() { return batches_[{"b", kSpan}].flows.size(); }
  std::string Shown() { return metrics_.OutsideProblems()["dropped exports"]; }

  TemporaryFolder aside_;
};

TEST_F(Outage, OverUdpAPowerCutIsCounted) {
  SendThreeAndLosePower();
  Restart();
  EXPECT_EQ(Shown(), "3 records (collector down)");
}

TEST_F(Outage, OverTcpAPowerCutLeavesAGapAndAStopNone) {
  Connect();
  SendThreeAndLosePower();
  sequences_[0] -= 3;
  Restart();
  Connect();
  Close();
  Restart();
  EXPECT_EQ(Shown(), "1 uncounted gap (crash)");
}

TEST_F(Outage, AnExporterThatRestartsUnheardLeavesOneGap) {
  double gaps = 0;
  for (const bool keeps_port : {true, false}) {
    Send(0, {{.start = now_}});
    RunUntil(now_ + kSecond);
    Close();
    sequences_ = {};
    port_ += !keeps_port;
    Restart();
    EXPECT_EQ(Counted("dropped_gaps", "collector down"), gaps += 3);
  }
  Restart();
  RunUntil(now_ + Exporter::kLongestSilence + kSpanLength);
  EXPECT_EQ(Shown(), "6 uncounted gaps (collector down)");
}

TEST_F(Outage, SoDoesOneThatIsNeverHeardAgainButNoPortThatItHadLeft) {
  ++port_;
  for (size_t exporter = 0; exporter < 3; ++exporter) SendSets(exporter, "");
  Close();
  StartQuietly(20);
  RunUntil(now_ + Exporter::kLongestSilence + kSpanLength, /*silent=*/1);
  EXPECT_EQ(Shown(), "1 uncounted gap (collector down)");
}

TEST_F(Outage, SoDoesADamagedAccount) {
  Close();
  WriteFile(folder_.path() / "account", "RMF1 damaged");
  Restart();
  EXPECT_EQ(Shown(), "1 uncounted gap (collector down)");
}

TEST_F(Outage, DamageToOnePlaceInTheAccountCostsNoCount) {
  const fs::path file = folder_.path() / "account";
  double missed = 0;
  for (const bool at_the_end : {false, true}) {
    Close();
    std::string bytes = ReadFile(file);
    WriteFile(file, bytes.replace(at_the_end ? bytes.size() - 8 : 0, 8, "damaged!"));
    sequences_[0] += 4;
    Restart();
    EXPECT_EQ(Shown(), fmt::format("{} records (collector down)", missed += 4));
  }
}

TEST_F(Outage, ALostDiskLeavesOneGap) {
  for (int i = 0; i < 2; ++i) account_->NoteLostDisk();
  EXPECT_EQ(Counted("dropped_gaps", "collector down"), 1);
}

TEST_F(Outage, SoDoesAMissingAccount) {
  SendThree();
  fs::remove(folder_.path() / "account");
  for (int run = 0; run < 2; ++run) Restart();
  EXPECT_EQ(Stored(), 3);
  EXPECT_EQ(Shown(), "1 uncounted gap (collector down)");
}

}  // namespace
}  // namespace ripplemap::netflow
