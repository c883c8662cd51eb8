// Who may make which call.
#include "proto/archive.grpc.pb.h"
#include "roles/controller/server/test_controllers.h"

namespace ripplemap::controller {
namespace {

constexpr std::array kRoles = {Role::kAgent, Role::kCollector, Role::kDetector, Role::kController,
                               Role::kEtcd,  Role::kReader,    Role::kOperator};

// As docs/security.md says. A service's row is for those of its calls that have none.
const std::map<std::string, std::set<Role>> kAllowed = {
    {"Collector.Report", {Role::kAgent}},
    {"Collector.Store", {Role::kCollector}},
    {"Collector.PushPlans", {Role::kController}},
    {"Collector.RenewPlans", {Role::kController}},
    {"Collector.GetState", {Role::kCollector, Role::kDetector, Role::kController, Role::kOperator}},
    {"Collector.GetAgents", {Role::kCollector, Role::kDetector, Role::kController, Role::kOperator}},
    {"Collector", {Role::kCollector, Role::kDetector, Role::kOperator}},
    {"Controller.ChangeSettings", {Role::kOperator}},
    {"Controller.ApplyCatalog", {Role::kOperator}},
    {"Controller.GetCatalog", {Role::kReader, Role::kOperator, Role::kCollector}},
    {"Controller.GetRecentCatalogs", {Role::kReader, Role::kOperator, Role::kCollector}},
    {"Controller", {Role::kReader, Role::kOperator}},
    {"Leader.Sync", {Role::kDetector}},
    {"Leader", {Role::kController}},
    {"Shards", {Role::kController}},
    {"Replica.Agree", {Role::kController}},
    {"Replica", {Role::kController, Role::kOperator}},
    {"Backup", {Role::kOperator}}};

// Makes the call with one empty message, whatever its kind.
bool IsDenied(const std::shared_ptr<grpc::Channel>& channel,
              const google::protobuf::MethodDescriptor& method) {
  using google::protobuf::Empty;
  const std::string path = fmt::format("/{}/{}", method.service()->full_name(), method.name());
  const auto context = Within(kMinute);
  const std::unique_ptr<grpc::ClientReader<Empty>> call(grpc::internal::ClientReaderFactory<Empty>::Create(
      channel.get(), {path.c_str(), grpc::internal::RpcMethod::SERVER_STREAMING}, context.get(), Empty()));
  for (Empty reply; call->Read(&reply);) {
  }
  return call->Finish().error_code() == grpc::PERMISSION_DENIED;
}

TEST_F(Controllers, EachRoleCanDoOnlyItsOwnWork) {
  for (const Role role : kRoles) {
    for (const std::string name : {"Collector", "Controller", "Leader", "Shards", "Replica", "Backup"}) {
      const auto channel = name == "Collector" ? site_.Dial({role, "client"})[0].channel : Channel(role);
      const auto& service =
          *google::protobuf::DescriptorPool::generated_pool()->FindServiceByName("ripplemap.pb." + name);
      for (int i = 0; i < service.method_count(); ++i) {
        const std::string call = name + "." + service.method(i)->name();
        EXPECT_EQ(IsDenied(channel, *service.method(i)),
                  !kAllowed.at(kAllowed.contains(call) ? call : name).contains(role))
            << RoleName(role) << " calls " << call;
      }
    }
  }
  google::protobuf::Empty nothing;
  pb::ReplicaWrite proposal;
  proposal.mutable_proposal();
  for (const Role role : kRoles) {
    const grpc::Status status =
        pb::Replica::Stub(Channel(role)).Store(Within(kMinute).get(), proposal, &nothing);
    EXPECT_EQ(status.error_code() == grpc::PERMISSION_DENIED, role != Role::kController) << RoleName(role);
  }
}

}  // namespace
}  // namespace ripplemap::controller
