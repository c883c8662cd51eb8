#include "questions/client/control_client.h"

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <mutex>

#include "plumbing/config/config.h"
#include "proto/controller.grpc.pb.h"
#include "questions/client/failover.h"
#include "questions/client/highest_version.h"
#include "questions/client/map_files.h"
#include "questions/source/packing.h"

namespace ripplemap {
namespace {

constexpr Micros kCommandPatience = 3 * kSecond;
constexpr size_t kTestsPerCall = 1000;

using google::protobuf::Empty;
using Stub = pb::Controller::Stub;

void AppendTests(const pb::Packed& packed, std::vector<pb::TestRecord>& tests) {
  auto pack = UnpackMessage<pb::TestPack>(packed.data());
  std::ranges::move(*pack.mutable_tests(), std::back_inserter(tests));
}

class ControlClient final : public Control {
 public:
  ControlClient(const pb::Config& config, const Credentials& credentials, const ClientOptions& options)
      : failover_(config.controllers(), credentials, options.patience),
        highest_(options.highest_version_file) {}

  std::shared_ptr<const pb::Map> GetMap(uint32_t version) override {
    const uint32_t highest = highest_.Get();
    std::shared_ptr<const pb::Map> map;
    failover_.Call([&](const auto& channel, auto* context) {
      MapFiles files = CopyOfFiles();
      pb::MapReply reply;
      grpc::Status status = Stub(channel).GetMap(context, files.RequestFor(version), &reply);
      if (!status.ok()) return status;
      map = files.Take(std::move(reply));
      const std::scoped_lock lock(mutex_);
      files_ = std::move(files);
      return version == kNewestVersion && map->version() < highest ? WentBack(map->version()) : status;
    });
    highest_.Raise(map->version());
    return map;
  }

  pb::VersionList ListVersions(uint32_t before, uint32_t limit) override {
    pb::VersionsRequest request;
    request.set_before(before);
    request.set_limit(limit);
    return Ask(&Stub::ListVersions, request);
  }

  std::vector<pb::TestRecord> GetTests(std::span<const std::string> experiments) override {
    std::vector<pb::TestRecord> tests;
    while (!experiments.empty()) {
      const auto some = experiments.first(std::min(experiments.size(), kTestsPerCall));
      pb::TestsRequest request;
      request.mutable_experiments()->Add(some.begin(), some.end());
      AppendTests(Ask(&Stub::GetTests, request), tests);
      experiments = experiments.subspan(some.size());
    }
    return tests;
  }

  std::vector<pb::TestRecord> GetHistory(const std::string& from, const std::string& to) override {
    pb::HistoryRequest request;
    request.set_from(from);
    request.set_to(to);
    std::vector<pb::TestRecord> tests;
    AppendTests(Ask(&Stub::GetHistory, request), tests);
    return tests;
  }

  pb::ClusterStatus GetStatus() override { return Ask(&Stub::GetStatus, Empty()); }
  pb::ExperimentList GetExperiments() override { return Ask(&Stub::GetExperiments, Empty()); }
  pb::Settings GetSettings() override { return Ask(&Stub::GetSettings, Empty()); }
  pb::Catalog GetCatalog() override { return Ask(&Stub::GetCatalog, Empty()); }
  pb::Settings ChangeSettingsAt(std::optional<uint64_t> revision, const pb::SettingsChange& change) override {
    return Change(&Stub::ChangeSettings, change, revision);
  }
  pb::Catalog ApplyCatalog(const pb::Catalog& wanted) override { return Change(&Stub::ApplyCatalog, wanted); }

 private:
  MapFiles CopyOfFiles() {
    const std::scoped_lock lock(mutex_);
    return files_;
  }

  template <typename Request, typename Reply>
  Reply Ask(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
            const Request& request) {
    Reply reply;
    failover_.Call([&](const auto& channel, auto* context) {
      return (Stub(channel).*method)(context, request, &reply);
    });
    return reply;
  }

  // Each attempt names the revision that it found, so it can't take effect after any other change.
  template <typename Request, typename Reply>
  Reply Change(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
               const Request& request, std::optional<uint64_t> revision = {}) {
    Reply reply;
    failover_.Call([&](const auto& channel, auto* context) {
      grpc::ClientContext reading;
      reading.set_deadline(context->deadline());
      pb::Settings settings;
      grpc::Status status = Stub(channel).GetSettings(&reading, {}, &settings);
      if (!status.ok()) return status;
      RequireRevision(settings, revision);
      context->AddMetadata(kRevisionHeader, std::to_string(settings.revision()));
      return (Stub(channel).*method)(context, request, &reply);
    });
    return reply;
  }

  grpc::Status WentBack(uint32_t offered) const {
    const std::string where = highest_.file().empty() ? "" : ", as noted in " + highest_.file().string();
    return {grpc::UNAVAILABLE,
            fmt::format("offers version {}, but version {} has been seen{}", offered, highest_.Get(), where)};
  }

  Failover failover_;
  HighestVersion highest_;
  std::mutex mutex_;
  MapFiles files_;
};

// A cluster is known by its certificate authority.
std::filesystem::path HighestVersionFile(const Credentials& credentials) {
  const std::string name =
      fmt::format("ripplemap/{:016x}.version", std::hash<std::string>()(credentials.authority));
  if (const char* state = secure_getenv("XDG_STATE_HOME")) return std::filesystem::path(state) / name;
  if (const char* home = secure_getenv("HOME")) return std::filesystem::path(home) / ".local/state" / name;
  return {};
}

}  // namespace

std::unique_ptr<Control> ConnectToControllers(const pb::Config& config, const Credentials& credentials,
                                              const ClientOptions& options) {
  return std::make_unique<ControlClient>(config, credentials, options);
}

std::unique_ptr<Control> ConnectToCluster(const std::string& config_file) {
  const pb::Config config = LoadClientConfig(config_file);
  const Credentials credentials = LoadCredentials(config.tls());
  return ConnectToControllers(
      config, credentials,
      {.patience = kCommandPatience, .highest_version_file = HighestVersionFile(credentials)});
}

}  // namespace ripplemap
