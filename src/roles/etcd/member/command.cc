#include "roles/etcd/member/command.h"

#include <absl/strings/str_join.h>

#include "plumbing/base/process.h"

namespace ripplemap {

constexpr const char* kScheme = "https://";

std::string RaftUrl(const pb::Peer& member) { return kScheme + member.raft_address(); }

std::string EtcdProgram() {
  const std::filesystem::path packaged = OwnProgram().replace_filename("etcd");
  return exists(packaged) ? packaged.native() : "etcd";
}

std::vector<std::string> EtcdCommand(const pb::Config& config, const EtcdStart& start) {
  const pb::TlsFiles& tls = config.etcd_tls();
  return {
      EtcdProgram(),
      "--name=" + config.name(),
      "--data-dir=" + start.folder.native(),
      std::string("--listen-client-urls=unix://") + kClientsSocket,
      "--advertise-client-urls=https://" + start.self.address(),
      std::string("--listen-peer-urls=unix://") + kMembersSocket,
      "--initial-advertise-peer-urls=" + RaftUrl(start.self),
      "--initial-cluster=" + absl::StrJoin(start.members, ",", absl::PairFormatter("=")),
      std::string("--initial-cluster-state=") + (start.founding.empty() ? "existing" : "new"),
      "--initial-cluster-token=ripplemap" +
          start.founding,               // so that generations refuse each other's messages
      "--strict-reconfig-check=false",  // a quorum that is lost is founded anew
      "--unsafe-no-fsync",              // no etcd ever starts from these files
      "--peer-trusted-ca-file=" + tls.authority(),
      "--peer-cert-file=" + tls.certificate(),
      "--peer-key-file=" + tls.key(),
      "--enable-grpc-gateway=false",
      "--pre-vote",
      // An election then takes 0.5 to 1 s, and ends within the lease of the leading controller.
      "--heartbeat-interval=100",
      "--election-timeout=500",
      "--grpc-keepalive-min-time=500ms",
      // Each command stores all the settings anew, and nothing reads the past.
      "--auto-compaction-retention=30s",
      "--quota-backend-bytes=-1",  // a full quota would refuse every write, even a pause
      "--snapshot-count=100",      // a member that joins gets the entries since the last, perhaps many times
      "--max-wals=2",
      "--max-request-bytes=8388608",  // a takeover's holds the policy and the revocations four times
      "--logger=zap",
      "--log-outputs=stderr",
      std::string("--log-level=") + (config.log_level() == "debug" ? "info" : "error"),
  };
}

}  // namespace ripplemap
