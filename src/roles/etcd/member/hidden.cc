#include "roles/etcd/member/hidden.h"

#include "plumbing/base/clock.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/etcd/member/obstacle.h"
#include "roles/etcd/member/timing.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

std::string Loopback(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

}  // namespace

HiddenEtcd::HiddenEtcd(const Node& node, EtcdStart own)
    : node_(node),
      own_(std::move(own)),
      scratch_(fs::path(node.config.data_dir()) / "etcd-trial"),
      config_(node.config) {
  RemoveScratch();
}

HiddenEtcd::Keys HiddenEtcd::CompareWith(Roster& others) {
  FindPorts();
  Process etcd({.arguments = EtcdCommand(config_, own_), .own_group = false});
  EtcdClient local = Client();
  bool same = false;
  const auto compare = [&] {
    same = others.HasSameKeys(local);
    return true;
  };
  if (Await(etcd, compare)) return same ? Keys::kSame : Keys::kDifferent;
  const std::optional<int> code = etcd.Wait();
  return code && !WasKilled(*code) ? Keys::kRefused : Keys::kUnknown;
}

std::string HiddenEtcd::WhyDataMayBeSound() {
  if (!ServesFromEmptyFolder()) return "it fails on an empty folder too";
  const TemporaryFolder folder;
  const fs::path log = folder.path() / "output";
  Process etcd({.arguments = EtcdCommand(config_, own_), .log = log, .own_group = false});
  const std::optional<int> code = etcd.Wait(kFailedStart);
  if (!code || WasKilled(*code)) return "it did not exit by itself again";
  return FindObstacleInLog(ReadFile(log));
}

bool HiddenEtcd::ServesFromEmptyFolder() {
  FindPorts();
  pb::Config config = config_;
  config.mutable_etcd()->set_raft_listen(scratch_raft_);
  EtcdStart start{.folder = scratch_, .self = own_.self, .founding = true};
  start.self.set_raft_address(scratch_raft_);
  start.members[start.self.name()] = RaftUrl(start.self);
  RemoveScratch();
  Process etcd({.arguments = EtcdCommand(config, start), .own_group = false});
  EtcdClient local = Client();
  const bool serves = Await(etcd, [&] { return !local.Get("/"); });
  etcd.Stop(0);
  RemoveScratch();
  return serves;
}

void HiddenEtcd::FindPorts() {
  if (CanListen(scratch_raft_) && CanListen(config_.listen())) return;
  const std::vector<uint16_t> ports = FreePorts(2);
  config_.set_listen(Loopback(ports[0]));
  scratch_raft_ = Loopback(ports[1]);
}

bool HiddenEtcd::Await(Process& etcd, const std::function<bool()>& ask) const {
  const Micros deadline = SystemClock().Steady() + kStuck;
  while (SystemClock().Steady() < deadline && !etcd.Wait() && SleepFor(kPollPeriod, node_.stop)) {
    try {
      if (ask()) return true;
    } catch (const Error& error) {
      LogDebug("the hidden etcd can't answer yet", {{"cause", error.what()}});
    }
  }
  return false;
}

EtcdClient HiddenEtcd::Client() const {
  pb::Peer hidden = own_.self;
  hidden.set_address(config_.listen());
  return {{&hidden, &hidden + 1}, node_.credentials};
}

void HiddenEtcd::RemoveScratch() const {
  std::error_code ignored;
  fs::remove_all(scratch_, ignored);
}

}  // namespace ripplemap
