#include "roles/controller/sources/lease_desk.h"

#include <gmock/gmock.h>

#include <random>

#include "engine/catalog/test_leases.h"
#include "questions/source/stored_leases.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/sources/adoption.h"
#include "roles/controller/sources/lease_layers.h"

namespace ripplemap::controller {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

const std::string kEstate = R"(whole: true hosts { name: "n1" addresses: "10.0.0.1" }
    workloads { name: "a" } workloads { name: "b" } )";

std::string Pod(int id, const std::string& workload, int address) {
  return fmt::format(
      R"(instances {{ id: "{0}" pod_uid: "{0}" workload: "{1}" host: "n1" addresses: "10.244.0.{2}" }} )", id,
      workload, address);
}

class Leasing : public testing::Test {
 protected:
  Leasing() { Tell(kEstate + Pod(1, "a", 5)); }

  void Report(const std::string& text, bool vouches = true) {
    auto report = FromText<pb::SourceReport>(text);
    report.set_source("k");
    if (vouches) report.set_vouched_until_us(now_);
    desk_->Report(report);
  }
  void Adopt() {
    const pb::Catalog entries = desk_->EntriesToAdopt();
    if (entries.ByteSizeLong() == 0) return;
    pb::Catalog next = catalog()->data();
    AdoptEntries(entries, next, ForgottenBefore(0, now_, now_));
    desk_->SetCatalog(Catalog(NextVersion(catalog()->data(), next)));
  }
  void Tell(const std::string& text) {
    Report(text);
    Adopt();
  }
  void Pass(Micros time) {
    for (const Micros end = now_ + time; now_ < end; Tell("")) now_ += 5 * kSecond;
  }
  void FailOver() {
    std::vector<pb::Blob> blobs;
    pb::StoredMap stored;
    for (const std::string& id : layers_.Store(*desk_, blobs)) stored.add_leases(id);
    for (const pb::Blob& blob : blobs) files_[blob.id()] = blob.data();
    desk_ = std::make_unique<LeaseDesk>(
        ReadLeases(
            stored, [&](const std::string& id) { return files_.at(id); }, *catalog()),
        [this] { return now_; });
    layers_ = {};
  }
  std::shared_ptr<const Catalog> catalog() const { return desk_->catalog(); }
  std::string NameAt(Micros time, int address) const {
    const ServiceId id =
        catalog()->During(time, time + 1).FindLessee(Address::FromV4(0x0af40000 + address), 0);
    return id == kNoService ? "" : catalog()->service(id).name();
  }
  bool IsVouchedAt(Micros time) const { return catalog()->During(time - 1, time).WhyUnvouched(0).empty(); }

  Micros now_ = 100 * kDay;
  std::unique_ptr<LeaseDesk> desk_ = std::make_unique<LeaseDesk>(LeaseBook(), [this] { return now_; });
  LeaseLayers layers_;
  std::map<std::string, std::string> files_;
};

TEST_F(Leasing, ARolloutMakesNoCatalogVersion) {
  Pass(kMinute);
  Tell(R"(gone_instances: "1" workloads { name: "a" labels { key: "version" value: "2" } })" +
       Pod(2, "a", 6));
  EXPECT_EQ(catalog()->data().version(), 1U);
  EXPECT_EQ(catalog()->WorkloadOf(0)->labels().at("version"), "2");
  EXPECT_EQ(NameAt(now_, 6), "a");
}

TEST_F(Leasing, ARepeatedListChangesNothing) {
  Pass(kMinute);
  const uint64_t serial = desk_->Since(0)->serial();
  Tell(kEstate + Pod(1, "a", 5));
  EXPECT_FALSE(desk_->Since(serial));
}

TEST_F(Leasing, APodThatGetsAnotherAddressKeepsItsPast) {
  Pass(2 * kMinute);
  Tell(Pod(1, "a", 6) + Pod(2, "b", 5));
  EXPECT_EQ(NameAt(now_ - kMinute, 5), "a");
  EXPECT_EQ(NameAt(now_ - kMinute, 6), "");
  EXPECT_EQ(NameAt(now_, 5), "b");
}

TEST_F(Leasing, ASourceIsNotVouchedForBeyondANameThatTheCatalogLacks) {
  now_ += 5 * kSecond;
  Report(R"(workloads { name: "c" })");
  EXPECT_FALSE(IsVouchedAt(now_));
  Adopt();
  EXPECT_TRUE(IsVouchedAt(now_));
}

TEST_F(Leasing, ASourceThatIsDownIsInDoubtAndLosesNothing) {
  for (int hour = 0; hour < 48; ++hour) {
    now_ += kHour;
    Report(R"(problem: "connection refused")", /*vouches=*/false);
    desk_->Step();
    Adopt();
  }
  EXPECT_THAT(desk_->Problems(), ElementsAre(Pair("k", HasSubstr("connection refused"))));
  EXPECT_EQ(catalog()->WhyUnvouched(0), "connection refused");
  EXPECT_EQ(catalog()->HostsOf(0).size(), 1U);
  Tell(kEstate + Pod(1, "a", 5));
  Pass(kMinute);
  EXPECT_THAT(desk_->Problems(), IsEmpty());
  EXPECT_TRUE(IsVouchedAt(now_));
  EXPECT_FALSE(IsVouchedAt(now_ - 2 * kMinute));
}

TEST_F(Leasing, ASourceThatIsNoLongerConfiguredIsRetiredAfterADay) {
  for (int hour = 0; hour < 27; ++hour) {
    now_ += kHour;
    desk_->Step();
    Adopt();
  }
  EXPECT_EQ(catalog()->FindService("a"), kNoService);
  EXPECT_EQ(catalog()->FindHost("n1"), kNoHost);
  EXPECT_THAT(desk_->Problems(), IsEmpty());
  Tell(kEstate + Pod(7, "a", 5));
  EXPECT_EQ(catalog()->FindService("a"), 0U);
}

TEST_F(Leasing, AMalformedEntryIsLeftOutAndShown) {
  Tell(Pod(2, "a", 999) + Pod(3, "b", 7));
  EXPECT_THAT(desk_->Problems(), ElementsAre(Pair("k", HasSubstr("\"10.244.0.999\" is not an IP address"))));
  EXPECT_EQ(NameAt(now_, 7), "b");
}

TEST_F(Leasing, ANewNodeTakesAnEndedOnesAddress) {
  Tell(R"(gone_hosts: "n1" hosts { name: "n2" addresses: "10.0.0.1" })");
  EXPECT_EQ(catalog()->FindHost(Address::Parse("10.0.0.1").value()), 1U);
  EXPECT_EQ(desk_->EntriesToAdopt().ByteSizeLong(), 0U);
}

TEST_F(Leasing, TheFileWinsNamesAndAddressesAndRetiresNothingElse) {
  const auto file = FromText<pb::Catalog>(
      R"(hosts { name: "mine" addresses: "10.0.0.1" } services { name: "a" port: 80 hosts: "mine" })");
  desk_->SetCatalog(Catalog(MergeCatalog(catalog()->data(), file)));
  Pass(kMinute);
  EXPECT_EQ(catalog()->data().version(), 2U);
  EXPECT_EQ(catalog()->WorkloadOf(0), nullptr);
  EXPECT_NE(catalog()->WorkloadOf(1), nullptr);
  desk_->SetCatalog(Catalog(MergeCatalog(catalog()->data(), {})));
  Adopt();
  EXPECT_EQ(NameAt(now_, 5), "a");
}

TEST_F(Leasing, ThroughHoursOfChurnAndFailoversEveryCopyHasTheNamesOfEachTime) {
  std::mt19937 random(1);
  std::map<int, int> pod_at = {{5, 1}};
  std::deque<std::tuple<Micros, int, std::string>> truth;
  LeaseBook copy(*catalog());
  uint64_t copied = 0;
  for (int pod = 2; pod < 400; ++pod) {
    const int address = static_cast<int>(random() % 8);
    const std::string workload = random() % 2 == 0 ? "a" : "b";
    Tell(fmt::format(R"(gone_instances: "{}" )", std::exchange(pod_at[address], pod)) +
         Pod(pod, workload, address));
    truth.emplace_back(now_ + kSecond, address, workload);
    Pass(30 * kSecond);
    while (std::get<0>(truth.front()) < now_ - LeaseDesk::kMemory) truth.pop_front();
    std::vector<pb::Blob> blobs;
    EXPECT_LE(layers_.Store(*desk_, blobs).size(), 8U);
    for (const pb::Blob& blob : blobs) files_[blob.id()] = blob.data();
    if (random() % 40 == 0) {
      FailOver();
      copied = 0;
    }
    for (const auto& [time, at, name] : truth) ASSERT_EQ(NameAt(time, at), name);
    if (pod > 100 && pod < 300) continue;  // the copy is away for longer than leases are kept
    copy.Apply(*desk_->Since(copied));
    copied = desk_->Since(0)->serial();
    ASSERT_EQ(copy.catalog()->InstancesOn(0).size(), catalog()->InstancesOn(0).size());
  }
  EXPECT_LT(catalog()->InstancesOn(0).size(), 150U);
}

TEST_F(Leasing, AnOutageStaysInDoubtAfterANewListAndWhatVanishedEndsAtItsLastSighting) {
  Pass(kMinute);
  now_ += 2 * kMinute;
  Tell(R"(has_gap: true gone_instances: "1")");
  EXPECT_FALSE(IsVouchedAt(now_ - kMinute));
  EXPECT_EQ(NameAt(now_ - kMinute, 5), "");
  EXPECT_TRUE(IsVouchedAt(now_ - 150 * kSecond));
  EXPECT_EQ(NameAt(now_ - 150 * kSecond, 5), "a");
  Pass(kMinute);
  EXPECT_TRUE(IsVouchedAt(now_));
}

TEST_F(Leasing, APodThatWaitedDoesNotHaveItsAddressForTheWait) {
  const std::string pod = R"(instances { id: "2" pod_uid: "2" workload: "b" host: "n1" start_us: )";
  Tell(pod + std::to_string(now_) + "}");
  Pass(2 * kMinute);
  Tell(pod + std::to_string(now_) + R"( addresses: "10.244.0.5" } gone_instances: "1")");
  EXPECT_EQ(NameAt(now_ - kMinute, 5), "a");
  EXPECT_EQ(NameAt(now_, 5), "b");
}

TEST_F(Leasing, ANodeAtTheAddressOfListedContainersStopsNoOtherName) {
  desk_->SetCatalog(Catalog(MergeCatalog(catalog()->data(), FromText<pb::Catalog>(R"(
      hosts { name: "x" addresses: "10.1.0.1" } hosts { name: "y" addresses: "10.1.0.2" }
      services { name: "p" hosts: "x" listeners { port: 80 address: "172.18.0.2" } }
      services { name: "q" hosts: "y" listeners { port: 80 address: "172.18.0.2" } })"))));
  Tell(R"(hosts { name: "n2" addresses: "172.18.0.2" } workloads { name: "c" })");
  EXPECT_NE(catalog()->FindService("c"), kNoService);
  EXPECT_NE(catalog()->FindHost("n2"), kNoHost);
}

TEST_F(Leasing, WorkloadsThatAreLongGoneMakeRoomInTheCatalog) {
  constexpr int kPreviews = 40;
  for (int i = 0; i < kPreviews; ++i) {
    const std::string name = fmt::format("preview-{}/web", i);
    Tell(fmt::format(R"(workloads {{ name: "{}" }})", name));
    ASSERT_NE(catalog()->FindService(name), kNoService);
    Tell(fmt::format(R"(gone_workloads: "{}")", name));
    now_ += 30 * kDay;
    Pass(kMinute);
    ASSERT_EQ(catalog()->FindService(name), kNoService);
  }
  EXPECT_LT(catalog()->data().services_size(), 10);
  EXPECT_EQ(catalog()->FindService("b"), 1U);
  EXPECT_THAT(catalog()->data().services(),
              testing::Contains(testing::Property(&pb::Catalog::Service::name, "preview-38/web")));
}

TEST(ForgottenBefore, GoesByNoStepOfTheTimeOfDay) {
  EXPECT_EQ(ForgottenBefore(1000 * kDay, kHour, 1000 * kDay), 0);
  EXPECT_EQ(ForgottenBefore(1000 * kDay, 2 * kDay, 2000 * kDay), 912 * kDay);
  EXPECT_EQ(ForgottenBefore(2000 * kDay, 2 * kDay, 1002 * kDay), 912 * kDay);
}

}  // namespace
}  // namespace ripplemap::controller
