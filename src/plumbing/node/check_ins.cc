#include "plumbing/node/check_ins.h"

#include <absl/random/random.h>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/config/config.h"
#include "plumbing/pki/revocations.h"
#include "plumbing/rpc/rpc.h"
#include "proto/membership.grpc.pb.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr Micros kServersCheckInPeriod = 2 * kSecond;
constexpr Micros kTimeout = 5 * kSecond;
constexpr uint32_t kBulletinFormat = 1;

// A data folder may pass from one cluster to another, in which the same names are other nodes.
fs::path BulletinFile(const pb::Config& config) {
  return fs::path(config.data_dir()) / ("bulletin-" + config.cluster_id());
}

// An etcd member's own authority is not the controllers'.
pb::TlsFiles FilesFor(const pb::Config& config) {
  pb::TlsFiles files = config.has_etcd() ? config.etcd_tls() : config.tls();
  files.set_authority(config.tls().authority());
  return files;
}

}  // namespace

void RecallBulletin(pb::Config& config) try {
  const fs::path file = BulletinFile(config);
  if (!fs::exists(file)) return;
  pb::Bulletin bulletin;
  if (!bulletin.ParseFromString(ReadFile(file)) || bulletin.format() != kBulletinFormat)
    throw Error("{} is damaged, or of a later release", file.native());
  KnownRevocations().Add(bulletin.revocations());
  if (!config.agent().joined() || bulletin.collectors().empty() || bulletin.controllers().empty()) return;
  *config.mutable_collectors() = bulletin.collectors();
  *config.mutable_controllers() = bulletin.controllers();
} catch (const std::exception& error) {
  LogWarning("revocations are unknown until a controller answers", {{"cause", error.what()}});
}

CheckIns::CheckIns(const pb::Config& config, Keyring& keyring, std::stop_source revoked)
    : config_(config),
      keyring_(keyring),
      credentials_(keyring.Follow(FilesFor(config))),
      revoked_(std::move(revoked)),
      controller_(absl::Uniform<uint32_t>(absl::BitGen())),
      adopts_(config.agent().joined()),
      thread_(config.has_agent() ? kAgentsCheckInPeriod : kServersCheckInPeriod,
              [this](const std::stop_token& stop) { Step(stop); }) {}

void CheckIns::SetHost(const pb::HostSurvey& host) {
  const absl::MutexLock lock(&mutex_);
  if (host_ && host_->SerializeAsString() == host.SerializeAsString()) return;
  host_ = host;
  thread_.Wake();
}

void CheckIns::ForgetHost() {
  const absl::MutexLock lock(&mutex_);
  host_.reset();
}

// A channel that has failed is dropped, since thousands of agents would else dial four times a second.
void CheckIns::Step(const std::stop_token& stop) {
  for (int tried = 0; tried < config_.controllers_size() && !stop.stop_requested(); ++tried, ++controller_) {
    const pb::Peer& controller =
        config_.controllers(static_cast<int>(controller_ % config_.controllers_size()));
    try {
      return Call(controller, stop);
    } catch (const std::exception& error) {
      LogDebug("can't check in", {{"controller", controller.name()}, {"cause", error.what()}});
      channel_.reset();
    }
  }
}

void CheckIns::Call(const pb::Peer& controller, const std::stop_token& stop) {
  if (!channel_) {
    const bool is_outside = config_.has_agent() || config_.has_etcd();
    const std::string& address = is_outside ? controller.join_address() : controller.address();
    if (address.empty()) throw Error("it has no join_address");
    channel_ = Dial(address, {Role::kController, controller.name()}, credentials_);
  }
  pb::CheckInRequest request;
  request.set_bulletin(bulletin_);
  request.set_site(config_.site());
  for (std::string& due : keyring_.Due(SystemClock().Now())) request.add_renew(std::move(due));
  {
    const absl::MutexLock lock(&mutex_);
    if (host_) *request.mutable_host() = *host_;
  }
  const auto context = Within(kTimeout);
  const std::stop_callback cancel(stop, [&] { context->TryCancel(); });
  pb::CheckInReply reply;
  CheckRpc(pb::Membership::Stub(channel_).CheckIn(context.get(), request, &reply), "its answer");

  adopts_ = reply.adopts();
  bulletin_ = reply.bulletin_digest();
  const auto save = [](const auto& step) {
    try {
      step();
    } catch (const std::exception& error) {
      LogWarning("news from the controllers will not outlast a restart", {{"cause", error.what()}});
    }
  };
  if (reply.has_bulletin()) save([&] { Heed(reply.bulletin()); });
  for (const std::string& renewed : reply.renewed()) {
    if (!renewed.empty()) save([&] { keyring_.Take(renewed); });
  }
}

void CheckIns::Heed(pb::Bulletin bulletin) {
  KnownRevocations().Add(bulletin.revocations());
  *bulletin.mutable_revocations() = KnownRevocations().List();
  bulletin.set_format(kBulletinFormat);
  if (!bulletin.revocations().empty()) channel_.reset();  // its controller may be among them
  if (KnownRevocations().Covers(HolderOf(credentials_.certificate).value_or(Holder())))
    revoked_.request_stop();
  if (bulletin.revocations().empty() && !config_.agent().joined()) return;
  WriteFileDurably(BulletinFile(config_), bulletin.SerializeAsString());
}

void RenewInPlace(const pb::Config& config) {
  for (const std::string& file : {config.tls().authority(), config.tls().certificate()}) {
    const std::string certificate = ReadFile(file);
    if (SystemClock().Now() < ValidityOf(certificate).half_spent() || access(file.c_str(), W_OK) != 0)
      continue;
    pb::CheckInRequest request;
    request.add_renew(certificate);
    for (const pb::Peer& controller : config.controllers()) {
      if (controller.join_address().empty()) continue;
      try {
        pb::CheckInReply reply;
        pb::Membership::Stub stub(Dial(controller, Role::kController, LoadCredentials(config.tls())));
        CheckRpc(stub.CheckIn(Within(kSecond).get(), request, &reply), controller.name());
        if (reply.renewed().empty() || !IsRenewalOf(reply.renewed(0), certificate)) continue;
        WriteFileDurably(file, reply.renewed(0));
        break;
      } catch (const Error& error) {
        LogDebug("a later command will renew the certificate", {{"cause", error.what()}});
      }
    }
  }
}

}  // namespace ripplemap
