#include "mesh/faults/watch/map_reader.h"

#include "mesh/faults/watch/digests.h"
#include "plumbing/rpc/rpc.h"
#include "questions/source/packing.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;
using ripplemap::CheckRpc;
using ripplemap::Within;

constexpr Micros kReadPeriod = 150 * ripplemap::kMillisecond;
constexpr Micros kReadTimeout = 5 * ripplemap::kSecond;
constexpr int kReadsForEachOldOne = 4;
constexpr size_t kTestsAtOnce = 500;

// Without what no check reads, which is most of a large map.
pb::Map Abridge(pb::Map map) {
  map.clear_unresolved();
  map.clear_unexplained();
  map.clear_untested();
  map.clear_catalog();
  auto& rates = *map.mutable_requests_per_s();
  for (auto rate = rates.begin(); rate != rates.end();) {
    rate =
        rate->first == kWitnessService || rate->first == kCanaryService ? std::next(rate) : rates.erase(rate);
  }
  return map;
}

}  // namespace

bool MapReader::Seen::Add(const pb::Map& map, uint64_t digest) {
  const std::scoped_lock lock(mutex_);
  versions_.insert(map.version());
  for (const pb::Edge& edge : map.edges()) {
    experiments_.insert(edge.experiment());
    if (edge.has_waits()) experiments_.insert(edge.waits().experiment());
  }
  for (const pb::Removal& removal : map.removed()) experiments_.insert(removal.experiment());
  return digests_.insert(digest).second;
}

std::vector<uint32_t> MapReader::Seen::versions() const {
  const std::scoped_lock lock(mutex_);
  return {versions_.begin(), versions_.end()};
}

std::vector<std::string> MapReader::Seen::experiments() const {
  const std::scoped_lock lock(mutex_);
  return {experiments_.begin(), experiments_.end()};
}

MapReader::MapReader(const Access& access, const pb::Peer& controller, Micros map_period, Seen& seen,
                     HistoryWriter& history)
    : controller_(controller.name()),
      map_period_(map_period),
      seen_(seen),
      history_(history),
      stub_(pb::Controller::NewStub(Dial(controller, ripplemap::Role::kController, access.credentials))),
      random_(DigestOf(controller)),
      repeater_(std::in_place, kReadPeriod, [this](const auto&) { Step(); }) {}

void MapReader::Step() {
  try {
    if (Now() < next_map_) return ReadNewestNumber();
    // At random, so that the readers see different versions.
    next_map_ = Now() + std::uniform_int_distribution(map_period_ / 2, map_period_ * 3 / 2)(random_);
    ReadMap(0);
    ReadSettings();
    std::vector<std::string> unread = seen_.experiments();
    std::erase_if(unread, [this](const std::string& id) { return tests_read_.contains(id); });
    ReadTests(unread);
    tests_read_.insert(unread.begin(), unread.end());
    const std::vector<uint32_t> versions = seen_.versions();
    if (!versions.empty() && random_() % kReadsForEachOldOne == 0) {
      ReadMap(versions[random_() % versions.size()]);
    }
  } catch (const ripplemap::Error&) {
    return;  // a refusal promises nothing
  }
}

void MapReader::ReadAll() {
  ReadMap(0);
  ReadSettings();
  for (const uint32_t version : seen_.versions()) ReadMap(version);
  ReadTests(seen_.experiments());
}

void MapReader::ReadMap(uint32_t version) {
  history::Read read;
  read.set_controller(controller_);
  read.set_began(Now());
  read.set_asked(version);
  pb::MapRequest request;
  request.set_version(version);
  pb::MapReply packed;
  const grpc::Status status = stub_->GetMap(Within(kReadTimeout).get(), request, &packed);
  pb::Map map;
  if (status.error_code() != grpc::NOT_FOUND) {
    CheckRpc(status, controller_);
    map = ripplemap::UnpackMessage<pb::Map>(packed.data());
    read.set_version(map.version());
    read.set_digest(DigestOf(map));
  }
  history_.Add([&](Event& event) { *event.mutable_read() = read; });
  if (status.ok() && seen_.Add(map, read.digest())) {
    history_.Add([&](Event& event) { *event.mutable_map() = Abridge(map); });
  }
}

void MapReader::ReadNewestNumber() {
  history::Read read;
  read.set_controller(controller_);
  read.set_began(Now());
  read.set_listed(true);
  pb::VersionsRequest request;
  request.set_limit(1);
  pb::VersionList list;
  CheckRpc(stub_->ListVersions(Within(kReadTimeout).get(), request, &list), controller_);
  if (!list.versions().empty()) read.set_version(list.versions(0).version());
  history_.Add([&](Event& event) { *event.mutable_read() = read; });
}

void MapReader::ReadSettings() {
  history::SettingsRead read;
  read.set_controller(controller_);
  read.set_began(Now());
  CheckRpc(stub_->GetSettings(Within(kReadTimeout).get(), {}, read.mutable_settings()), controller_);
  history_.Add([&](Event& event) { *event.mutable_settings() = read; });
}

void MapReader::ReadTests(const std::vector<std::string>& experiments) {
  for (size_t first = 0; first < experiments.size(); first += kTestsAtOnce) {
    ReadSomeTests(std::span(experiments).subspan(first, std::min(kTestsAtOnce, experiments.size() - first)));
  }
}

void MapReader::ReadSomeTests(std::span<const std::string> experiments) {
  pb::TestsRequest request;
  request.mutable_experiments()->Add(experiments.begin(), experiments.end());
  pb::Packed packed;
  CheckRpc(stub_->GetTests(Within(kReadTimeout).get(), request, &packed), controller_);
  const auto pack = ripplemap::UnpackMessage<pb::TestPack>(packed.data());
  history_.Add([&](Event& event) {
    history::TestsRead& read = *event.mutable_tests();
    read.set_controller(controller_);
    *read.mutable_asked() = request.experiments();
    *read.mutable_tests() = pack.tests();
  });
}

}  // namespace ripplemesh
