#include "roles/etcd/member/gated_etcd.h"

namespace ripplemap {
namespace {

Process StartEmpty(pb::Config config, const Credentials& credentials, const EtcdStart& start) {
  remove_all(start.folder);
  create_directories(start.folder);
  permissions(start.folder, std::filesystem::perms::owner_all);  // etcd's sockets ask for no key
  // etcd reads its certificate for each connection, and so follows renewals.
  if (const auto& files = credentials.followed) {
    config.mutable_etcd_tls()->set_authority(files->authority);
    config.mutable_etcd_tls()->set_certificate(files->certificate);
    config.mutable_etcd_tls()->set_key(files->key);
  }
  // With more threads, each of its few messages would wake several.
  return Process({.arguments = EtcdCommand(config, start),
                  .environment = {"GOMAXPROCS=1"},
                  .own_group = false,
                  .folder = start.folder});
}

}  // namespace

GatedEtcd::GatedEtcd(const pb::Config& config, const Credentials& credentials, const EtcdStart& start)
    : folder_(start.folder),
      clients_(Gate::For::kClients, Endpoint::Parse(config.listen()).value(), credentials,
               KnownRevocations()),
      members_(Gate::For::kMembers, Endpoint::Parse(config.etcd().raft_listen()).value(), credentials,
               KnownRevocations()),
      process_(StartEmpty(config, credentials, start)) {}

void GatedEtcd::OpenGates() {
  clients_.TryToOpen(folder_ / kClientsSocket);
  members_.TryToOpen(folder_ / kMembersSocket);
}

}  // namespace ripplemap
