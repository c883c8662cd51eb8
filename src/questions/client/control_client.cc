#include "questions/client/control_client.h"

#include <absl/random/random.h>

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <mutex>

#include "plumbing/base/clock.h"
#include "plumbing/config/config.h"
#include "proto/controller.grpc.pb.h"
#include "proto/questions.grpc.pb.h"
#include "questions/client/command_credentials.h"
#include "questions/client/failover.h"
#include "questions/client/highest_version.h"
#include "questions/client/map_files.h"
#include "questions/client/revision_before.h"
#include "questions/source/packing.h"

namespace ripplemap {
namespace {

constexpr Micros kCommandPatience = 3 * kSecond;
constexpr Micros kPauseTimeout = kSecond;  // several round trips between sites, and a sync
constexpr int kPauseAttempts = 20;
constexpr Micros kNever = std::numeric_limits<Micros>::max();
constexpr size_t kTestsPerCall = 1000;
constexpr size_t kHeaderBytes = 64;         // what gRPC counts for a header, beside its value
constexpr size_t kMostBequestBytes = 5000;  // it takes 8 KiB of headers, and encodes these in base 64

using google::protobuf::Empty;
using Stub = pb::Controller::Stub;

void AppendTests(const pb::Packed& packed, std::vector<pb::TestRecord>& tests) {
  auto pack = UnpackMessage<pb::TestPack>(packed.data());
  std::ranges::move(*pack.mutable_tests(), std::back_inserter(tests));
}

// Only a pause waits until every controller knows of it, so another command that has just returned may seem
// this much later than it is.
Micros AboutNow() { return SystemClock().Steady() + kCommandSpread; }

class ControlClient final : public ClusterClient {
 public:
  ControlClient(const pb::Config& config, const Credentials& credentials, const ClientOptions& options)
      : failover_(config.controllers(), credentials, options.patience),
        highest_(options.highest_version_file) {}

  std::shared_ptr<const pb::Map> GetMap(uint32_t version) override { return FetchMap(version, false); }
  std::shared_ptr<const pb::Map> GetCurrentMap() override { return FetchMap(kNewestVersion, true); }

  std::string Ask(const std::string& name,
                  const std::multimap<std::string, std::string>& arguments) override {
    pb::Question question;
    question.set_name(name);
    const auto add = [&](const std::string& key, const std::string& value) {
      pb::Question::Argument& argument = *question.add_arguments();
      argument.set_name(key);
      argument.set_value(value);
    };
    for (const auto& [key, value] : arguments) add(key, value);
    if (!arguments.contains("version")) add("min_version", std::to_string(highest_.Get()));
    pb::Answer answer;
    failover_.Call([&](const auto& channel, auto* context) {
      return pb::Questions::Stub(channel).Ask(context, question, &answer);
    });
    highest_.Raise(answer.version());
    return Unpack(answer.body());
  }

  pb::VersionList ListVersions(uint32_t before, uint32_t limit) override {
    pb::VersionsRequest request;
    request.set_before(before);
    request.set_limit(limit);
    if (before != kNewestVersion || limit == 0) return Ask(&Stub::ListVersions, request);
    return AskNoOlder(&Stub::ListVersions, request, [](const pb::VersionList& list) {
      return list.versions().empty() ? 0 : list.versions(0).version();
    });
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

  pb::ClusterStatus GetStatus() override {
    return AskNoOlder(&Stub::GetStatus, Empty(),
                      [](const pb::ClusterStatus& status) { return status.map().version(); });
  }
  pb::ExperimentList GetExperiments() override { return Ask(&Stub::GetExperiments, Empty()); }
  pb::HealthCounts GetHealth(const pb::HealthRequest& request) override {
    return Ask(&Stub::GetHealth, request);
  }
  pb::Settings GetSettings() override {
    return Ask(&Stub::GetSettings, pb::SettingsRequest(), Failover::kQuickTimeout);
  }
  uint64_t BeginCommand() override { return *Tied({}, AboutNow()).revision; }
  uint64_t older_answers() const override { return older_answers_; }
  pb::Catalog GetCatalog() override { return Ask(&Stub::GetCatalog, Empty()); }
  pb::CatalogList GetRecentCatalogs() override { return Ask(&Stub::GetRecentCatalogs, Empty()); }

  pb::Settings ChangeSettingsOn(const Basis& basis, const pb::SettingsChange& change) override {
    if (!change.paused()) {
      const Micros begun = change.has_paused() ? SystemClock().Steady() : AboutNow();
      return Change(&Stub::ChangeSettings, Tied(basis, begun), change, Failover::kCallTimeout);
    }
    for (int attempt = 1;; ++attempt) {
      try {
        return Change(&Stub::ChangeSettings, Tied(basis, kNever), change, kPauseTimeout);
      } catch (const Outdated&) {
        if (basis.revision || attempt == kPauseAttempts) throw;
        // Someone resumed a moment ago. The caller is still waiting, so its pause is the later wish.
      }
    }
  }

  pb::Catalog ApplyCatalogOn(const Basis& basis, const pb::Catalog& wanted) override {
    size_t bytes = 0;
    for (const Bequest& bequest : basis.bequests)
      bytes += bequest.from.size() + bequest.to.size() + kHeaderBytes;
    if (bytes > kMostBequestBytes)
      throw Error("too many heirs are named at once: use wildcards, or several steps");
    // The answer is as long as the request.
    return Change(&Stub::ApplyCatalog, Tied(basis, AboutNow()), wanted,
                  Failover::kCallTimeout + 2 * UploadTime(wanted.ByteSizeLong()));
  }

 private:
  std::shared_ptr<const pb::Map> FetchMap(uint32_t version, bool current_rates) {
    const uint32_t highest = highest_.Get();
    std::shared_ptr<const pb::Map> map;
    failover_.Call([&](const auto& channel, auto* context) {
      MapFiles files = CopyOfFiles();
      pb::MapRequest request = files.RequestFor(version);
      request.set_current_rates(current_rates);
      pb::MapReply reply;
      grpc::Status status = Stub(channel).GetMap(context, request, &reply);
      if (!status.ok()) return status;
      map = files.Take(std::move(reply));
      const std::scoped_lock lock(mutex_);
      files_ = std::move(files);
      return version == kNewestVersion && map->version() < highest ? WentBack(map->version()) : status;
    });
    highest_.Raise(map->version());
    return map;
  }

  MapFiles CopyOfFiles() {
    const std::scoped_lock lock(mutex_);
    return files_;
  }

  template <typename Request, typename Reply>
  Reply Ask(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
            const Request& request, Micros timeout = Failover::kCallTimeout) {
    Reply reply;
    failover_.Call(
        [&](const auto& channel, auto* context) { return (Stub(channel).*method)(context, request, &reply); },
        timeout);
    return reply;
  }

  // For an answer that names the newest version.
  template <typename Request, typename Reply, typename VersionIn>
  Reply AskNoOlder(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
                   const Request& request, const VersionIn& version_in) {
    const uint32_t highest = highest_.Get();
    Reply reply;
    failover_.Call([&](const auto& channel, auto* context) {
      const grpc::Status status = (Stub(channel).*method)(context, request, &reply);
      return status.ok() && version_in(reply) < highest ? WentBack(version_in(reply)) : status;
    });
    highest_.Raise(version_in(reply));
    return reply;
  }

  uint64_t SafeRevision() {
    pb::SettingsRequest request;
    request.set_earlier_will_do(true);
    return Ask(&Stub::GetSettings, request, Failover::kQuickTimeout).revision();
  }

  // The revision of a change that is not yet safe may go to another, which this command could then undo. Only
  // a pause, which must wait for nothing, takes that risk.
  Basis Tied(Basis basis, Micros moment) {
    if (basis.revision) return basis;
    const uint64_t safe = moment == kNever ? std::numeric_limits<uint64_t>::max() : SafeRevision();
    basis.revision = std::min(safe, RevisionBefore(failover_, moment));
    return basis;
  }

  // All attempts have one basis, so that a late one undoes nothing.
  template <typename Request, typename Reply>
  Reply Change(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*), const Basis& basis,
               const Request& request, Micros timeout) {
    const uint64_t revision = basis.revision.value_or(0);
    const uint64_t command = absl::Uniform<uint64_t>(absl::BitGen());
    Reply reply;
    try {
      failover_.Call(
          [&](const auto& channel, auto* context) {
            context->AddMetadata(kRevisionHeader, std::to_string(revision));
            context->AddMetadata(kCommandHeader, std::to_string(command));
            context->AddMetadata(kAllowsOthersHeader, basis.exact ? "0" : "1");
            for (const Bequest& bequest : basis.bequests)
              context->AddMetadata(kBequestHeader, bequest.from + '\0' + bequest.to);
            return (Stub(channel).*method)(context, request, &reply);
          },
          timeout);
    } catch (const Outdated&) {
      throw;
    } catch (const Unavailable& error) {
      throw Unavailable("the change may or may not have been made, so check and run this again: {}",
                        error.what());
    }
    return reply;
  }

  grpc::Status WentBack(uint32_t offered) {
    ++older_answers_;
    const std::string where = highest_.file().empty() ? "" : ", as noted in " + highest_.file().string();
    return {grpc::UNAVAILABLE,
            fmt::format("offers version {}, but version {} has been seen{}", offered, highest_.Get(), where)};
  }

  Failover failover_;
  HighestVersion highest_;
  std::atomic<uint64_t> older_answers_ = 0;
  std::mutex mutex_;
  MapFiles files_;
};

}  // namespace

std::unique_ptr<ClusterClient> ConnectToControllers(const pb::Config& config, const Credentials& credentials,
                                                    const ClientOptions& options) {
  return std::make_unique<ControlClient>(config, credentials, options);
}

uint32_t HighestVersionSeen(const pb::Config& config, const Credentials& credentials) {
  return HighestVersion(StateFile(config, credentials, "version")).Get();
}

std::unique_ptr<ClusterClient> ConnectToCluster(const std::string& config_file, bool follows_files) {
  const pb::Config config = LoadClientConfig(config_file);
  Credentials credentials = CommandCredentials(config);
  const pb::TlsFiles& files = config.tls();
  if (follows_files) credentials.followed = {files.authority(), files.certificate(), files.key()};
  return ConnectToControllers(
      config, credentials,
      {.patience = kCommandPatience, .highest_version_file = StateFile(config, credentials, "version")});
}

}  // namespace ripplemap
