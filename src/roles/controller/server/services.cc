#include "roles/controller/server/services.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "plumbing/rpc/rpc.h"
#include "proto/archive.grpc.pb.h"
#include "proto/controller.grpc.pb.h"
#include "questions/source/packing.h"
#include "roles/controller/server/serve.h"

namespace ripplemap::controller {
namespace {

using google::protobuf::Empty;
using grpc::ServerContext;
using grpc::Status;
using Roles = std::initializer_list<Role>;

constexpr Roles kReaders = {Role::kReader, Role::kOperator};
constexpr Roles kOperators = {Role::kOperator};
constexpr Roles kControllers = {Role::kController};
constexpr Roles kCopiers = {Role::kController, Role::kOperator};
constexpr Roles kCatalogReaders = {Role::kReader, Role::kOperator, Role::kCollector};
constexpr int kMaxTestsPerCall = 10'000;

std::optional<uint64_t> NumberIn(const ServerContext& context, const char* header) {
  const auto found = context.client_metadata().find(header);
  if (found == context.client_metadata().end()) return std::nullopt;
  uint64_t number = 0;
  if (!absl::SimpleAtoi({found->second.data(), found->second.size()}, &number))
    throw Error("{}: expected a number", header);
  return number;
}

Basis BasisIn(const ServerContext& context) {
  Basis basis{.revision = NumberIn(context, kRevisionHeader),
              .exact = NumberIn(context, kAllowsOthersHeader) != 1,
              .command = NumberIn(context, kCommandHeader).value_or(0)};
  for (const auto& [header, value] : context.client_metadata()) {
    if (header != kBequestHeader) continue;
    const std::pair<std::string, std::string> names =
        absl::StrSplit(std::string(value.data(), value.size()), absl::MaxSplits('\0', 1));
    basis.bequests.push_back({names.first, names.second});
  }
  return basis;
}

pb::Packed AsPacked(std::string data) {
  pb::Packed packed;
  packed.set_data(std::move(data));
  return packed;
}

pb::Packed PackTests(std::vector<pb::TestRecord> tests) {
  pb::TestPack pack;
  for (pb::TestRecord& test : tests) *pack.add_tests() = std::move(test);
  return AsPacked(Pack(pack.SerializeAsString()));
}

class ControlService final : public pb::Controller::Service {
 public:
  explicit ControlService(Controller& controller) : controller_(controller) {}

  Status GetMap(ServerContext* context, const pb::MapRequest* request, pb::MapReply* reply) override {
    return Serve(context, kReaders, reply, [&] {
      const auto map =
          request->current_rates() ? controller_.FindCurrentMap() : controller_.FindMap(request->version());
      return map->ReplyTo(*request);
    });
  }
  Status ListVersions(ServerContext* context, const pb::VersionsRequest* request,
                      pb::VersionList* reply) override {
    return Serve(context, kReaders, reply,
                 [&] { return controller_.ListVersions(request->before(), request->limit()); });
  }
  Status GetTests(ServerContext* context, const pb::TestsRequest* request, pb::Packed* reply) override {
    return Serve(context, kReaders, reply, [&] {
      if (request->experiments_size() > kMaxTestsPerCall)
        throw Error("ask for at most {} tests", kMaxTestsPerCall);
      const std::vector<std::string> experiments(request->experiments().begin(),
                                                 request->experiments().end());
      return PackTests(controller_.GetTests(experiments));
    });
  }
  Status GetHistory(ServerContext* context, const pb::HistoryRequest* request, pb::Packed* reply) override {
    return Serve(context, kReaders, reply,
                 [&] { return PackTests(controller_.GetHistory(request->from(), request->to())); });
  }
  Status GetStatus(ServerContext* context, const Empty* /*request*/, pb::ClusterStatus* reply) override {
    return Serve(context, kReaders, reply, [&] { return controller_.GetStatus(); });
  }
  Status GetExperiments(ServerContext* context, const Empty* /*request*/,
                        pb::ExperimentList* reply) override {
    return Serve(context, kReaders, reply, [&] { return controller_.GetExperiments(); });
  }
  Status GetHealth(ServerContext* context, const pb::HealthRequest* request,
                   pb::HealthCounts* reply) override {
    return Serve(context, kReaders, reply, [&] { return controller_.GetHealth(*request); });
  }
  Status GetSettings(ServerContext* context, const pb::SettingsRequest* request,
                     pb::Settings* reply) override {
    return Serve(context, kReaders, reply, [&] { return controller_.GetSettings(*request); });
  }
  Status GetRevision(ServerContext* context, const Empty* /*request*/, pb::Revision* reply) override {
    return Serve(context, kReaders, reply, [&] { return controller_.GetRevision(); });
  }
  Status GetCatalog(ServerContext* context, const Empty* /*request*/, pb::Catalog* reply) override {
    return Serve(context, kCatalogReaders, reply, [&] { return controller_.GetCatalog(); });
  }
  Status GetRecentCatalogs(ServerContext* context, const Empty* /*request*/,
                           pb::CatalogList* reply) override {
    return Serve(context, kCatalogReaders, reply, [&] { return controller_.GetRecentCatalogs(); });
  }
  Status ChangeSettings(ServerContext* context, const pb::SettingsChange* change,
                        pb::Settings* reply) override {
    return Serve(context, kOperators, reply,
                 [&] { return controller_.ChangeSettingsOn(BasisIn(*context), *change); });
  }
  Status ApplyCatalog(ServerContext* context, const pb::Catalog* wanted, pb::Catalog* reply) override {
    return Serve(context, kOperators, reply,
                 [&] { return controller_.ApplyCatalogOn(BasisIn(*context), *wanted); });
  }

 private:
  Controller& controller_;
};

class LeaderService final : public pb::Leader::Service {
 public:
  explicit LeaderService(Controller& controller) : controller_(controller) {}

  Status Sync(ServerContext* context, const pb::SyncRequest* request, pb::SyncReply* reply) override {
    Identity detector;
    return Serve(
        context, {Role::kDetector}, reply,
        [&] { return controller_.LeaderWithLease()->Sync(detector.name, *request); }, &detector);
  }
  Status GetStatus(ServerContext* context, const Empty* /*request*/, pb::ClusterStatus* reply) override {
    return Serve(context, kControllers, reply, [&] { return controller_.leader()->GetStatus(); });
  }
  Status GetExperiments(ServerContext* context, const Empty* /*request*/,
                        pb::ExperimentList* reply) override {
    return Serve(context, kControllers, reply, [&] { return controller_.leader()->GetExperiments(); });
  }

 private:
  Controller& controller_;
};

class ShardService final : public pb::Shards::Service {
 public:
  explicit ShardService(LocalShards& shards) : shards_(shards) {}

  Status Step(ServerContext* context, const pb::ShardRequest* request, pb::ShardReply* reply) override {
    return Serve(context, kControllers, reply, [&] { return shards_.Step(*request, {}); });
  }
  Status GetHealth(ServerContext* context, const pb::HealthRequest* request,
                   pb::ShardsHealth* reply) override {
    return Serve(context, kControllers, reply, [&] { return shards_.ReadHealth(*request); });
  }

 private:
  LocalShards& shards_;
};

class ReplicaService final : public pb::Replica::Service {
 public:
  ReplicaService(ReplicaLink& replica, const Controller& controller)
      : replica_(replica), controller_(controller) {}

  Status Store(ServerContext* context, const pb::ReplicaWrite* write, Empty* reply) override {
    return Serve(context, write->has_proposal() ? kControllers : kCopiers, reply, [&] {
      replica_.Store(*write);
      return Empty();
    });
  }
  Status Fetch(ServerContext* context, const pb::BlobRequest* request, pb::Blob* reply) override {
    return Serve(context, kCopiers, reply,
                 [&] { return replica_.Fetch(request->id()).value_or(pb::Blob()); });
  }
  Status FetchSome(ServerContext* context, const pb::BlobsRequest* request,
                   pb::ReplicaWrite* reply) override {
    return Serve(context, kCopiers, reply, [&] { return replica_.FetchSome(*request); });
  }
  Status Describe(ServerContext* context, const Empty* /*request*/, pb::ReplicaRecord* reply) override {
    return Serve(context, kCopiers, reply, [&] {
      pb::ReplicaRecord record = replica_.Describe();
      for (const auto& [part, problem] : controller_.Problems()) record.add_problems(problem);
      return record;
    });
  }
  Status Agree(ServerContext* context, const pb::Motion* motion, pb::Standing* reply) override {
    return Serve(context, kControllers, reply, [&] { return replica_.Agree(*motion); });
  }

 private:
  ReplicaLink& replica_;
  const Controller& controller_;
};

class BackupService final : public pb::Backup::Service {
 public:
  explicit BackupService(Controller& controller) : controller_(controller) {}

  Status GetHead(ServerContext* context, const Empty* /*request*/, pb::Head* reply) override {
    return Serve(context, kOperators, reply, [&] { return controller_.GetHead(); });
  }
  Status Restore(ServerContext* context, const pb::RestoreRequest* request,
                 pb::RestoreReply* reply) override {
    return Serve(context, kOperators, reply, [&] { return controller_.Restore(*request); });
  }
  Status StartAfresh(ServerContext* context, const pb::AfreshRequest* request,
                     pb::RestoreReply* reply) override {
    return Serve(context, kOperators, reply, [&] { return controller_.StartAfresh(*request); });
  }

 private:
  Controller& controller_;
};

}  // namespace

ControllerServices::ControllerServices(Controller& controller, ReplicaLink& replica) {
  services_.push_back(std::make_unique<ControlService>(controller));
  services_.push_back(std::make_unique<LeaderService>(controller));
  services_.push_back(std::make_unique<ShardService>(controller.shards()));
  services_.push_back(std::make_unique<ReplicaService>(replica, controller));
  services_.push_back(std::make_unique<BackupService>(controller));
}

std::vector<grpc::Service*> ControllerServices::All() const {
  std::vector<grpc::Service*> all(services_.size());
  std::ranges::transform(services_, all.begin(), &std::unique_ptr<grpc::Service>::get);
  return all;
}

}  // namespace ripplemap::controller
