#include "plumbing/node/check_ins.h"

#include <absl/random/random.h>

#include <algorithm>

#include "plumbing/base/clock.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/pki/notices.h"
#include "plumbing/rpc/notice_board.h"
#include "proto/membership.grpc.pb.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

// A revoked controller might go on answering, and keep that from its callers.
constexpr int kStepsPerSecondOpinion = 30;
constexpr int kStepsPerDeposit = 300;  // since a controller may have lost its copies
constexpr int kMissesBeforeWarning = 15;
constexpr Micros kTimeout = 5 * kSecond;
constexpr uint32_t kBulletinFormat = 1;

// A data folder may pass from one cluster to another, in which the same names are other nodes.
fs::path BulletinFile(const pb::Config& config) {
  return fs::path(config.data_dir()) / ("bulletin-" + config.cluster_id());
}

// An etcd member's own authority is not the controllers'. With joining off it calls none of them.
pb::TlsFiles FilesFor(const pb::Config& config) {
  pb::TlsFiles files = config.has_etcd() ? config.etcd_tls() : config.tls();
  if (!config.controllers().empty()) files.set_authority(config.tls().authority());
  return files;
}

grpc::Status Cancellable(Micros timeout, const std::stop_token& stop,
                         const std::function<grpc::Status(grpc::ClientContext*)>& call) {
  const auto context = Within(timeout);
  const std::stop_callback cancel(stop, [&] { context->TryCancel(); });
  return call(context.get());
}

// The process then knows its revocations. Throws Unreadable.
pb::Bulletin ReadBulletin(const pb::Config& config, const std::string& authority) {
  const std::optional<std::string> content = ReadIfPresent(BulletinFile(config));
  pb::Bulletin bulletin;
  if (content && (!bulletin.ParseFromString(*content) || bulletin.format() != kBulletinFormat)) {
    LogWarning("the saved revocations are damaged, or of a later release",
               {{"file", BulletinFile(config).native()}});
    return {};
  }
  KnownRevocations().Add(bulletin.revocations());
  for (const pb::Notice& notice : bulletin.notices()) HeldNotices().Take(notice, authority);
  return bulletin;
}

bool AreAlike(const pb::Peer& a, const pb::Peer& b) { return a.SerializeAsString() == b.SerializeAsString(); }

pb::Bulletin NodesIn(const pb::Config& config) {
  pb::Bulletin nodes;
  *nodes.mutable_controllers() = config.controllers();
  for (const pb::Peer& collector : config.collectors()) {
    if (collector.site() == config.site()) *nodes.add_collectors() = collector;
  }
  return nodes;
}

}  // namespace

void RecallBulletin(pb::Config& config, const Keyring& keyring) try {
  const Credentials credentials = keyring.Follow(FilesFor(config));
  const pb::Bulletin bulletin = ReadBulletin(config, credentials.authority);
  if (!config.agent().joined() || bulletin.collectors().empty() || bulletin.controllers().empty()) return;
  // A join since then has written newer lists. Release 0.4.0 saved no key.
  if (bulletin.key().empty() ? bulletin.collectors(0).site() != config.site()
                             : bulletin.key() != KeyDigest(credentials.certificate))
    return;
  *config.mutable_collectors() = bulletin.collectors();
  *config.mutable_controllers() = bulletin.controllers();
} catch (const std::exception& error) {
  LogWarning("revocations are unknown until another node answers", {{"cause", error.what()}});
}

CheckIns::CheckIns(const pb::Config& config, Keyring& keyring, std::stop_source revoked)
    : config_(config),
      keyring_(keyring),
      credentials_(keyring.Follow(FilesFor(config))),
      revoked_(std::move(revoked)),
      nodes_(NodesIn(config)),
      controller_(absl::Uniform<uint32_t>(absl::BitGen())),
      adopts_(config.agent().joined()),
      relays_host_(!config.agent().joined() && config.controllers().empty()),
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

std::optional<pb::HostSurvey> CheckIns::HostToRelay() const {
  const absl::MutexLock lock(&mutex_);
  return relays_host_ ? host_ : std::nullopt;
}

std::optional<Peers> CheckIns::TakeCollectors() {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(new_collectors_, std::nullopt);
}

void CheckIns::Step(const std::stop_token& stop) {
  const bool answered = CallAny(stop);
  relays_host_ = !answered && !config_.agent().joined();
  // A controller may have answered itself, and the nodes of a removed site may all have called that one.
  const bool is_first_of_controller = config_.has_controller() && steps_ == 0;
  if (!answered || ++steps_ % kStepsPerSecondOpinion == 0 || is_first_of_controller) AskNeighbours(stop);
  if (answered) neighbours_.clear();
  if (KnownRevocations().Covers(HolderOf(credentials_.certificate).value_or(Holder())))
    revoked_.request_stop();
  Save();
  if (answered) DepositRenewals(stop);
}

// A channel that has failed is dropped, since thousands of agents would else dial four times a second.
bool CheckIns::CallAny(const std::stop_token& stop) {
  const Peers controllers = nodes_.controllers();
  std::string failure;
  for (int tried = 0; tried < controllers.size() && !stop.stop_requested(); ++tried, ++controller_) {
    const pb::Peer& controller = controllers[static_cast<int>(controller_ % controllers.size())];
    try {
      Call(controller, stop);
      misses_ = 0;
      return true;
    } catch (const std::exception& error) {
      failure = fmt::format("{}: {}", controller.name(), error.what());
      LogDebug("can't check in", {{"cause", failure}});
      channel_.reset();
    }
  }
  if (!failure.empty() && ++misses_ == kMissesBeforeWarning)
    LogWarning("no controller takes this node's check-ins, which renewal and adoption need",
               {{"cause", failure}});
  return false;
}

std::shared_ptr<grpc::Channel> CheckIns::DialController(const pb::Peer& controller) const {
  const bool is_outside = config_.has_agent() || config_.has_etcd();
  const std::string& address = is_outside ? controller.join_address() : controller.address();
  if (address.empty()) throw Error("it has no join_address");
  return Dial(address, {Role::kController, controller.name()}, credentials_);
}

void CheckIns::Call(const pb::Peer& controller, const std::stop_token& stop) {
  if (!channel_) channel_ = DialController(controller);
  // First, since a controller that has lost its settings takes no check-in. One of 0.4.0 has no notices.
  const grpc::Status swapped = SwapNotices(HeldNotices(), channel_, credentials_.authority, kTimeout, stop);
  if (swapped.error_code() != grpc::UNIMPLEMENTED) CheckRpc(swapped, "its revocations");
  pb::CheckInRequest request;
  request.set_bulletin(bulletin_);
  request.set_site(config_.site());
  for (std::string& due : keyring_.Due(SystemClock().Now())) request.add_renew(std::move(due));
  {
    const absl::MutexLock lock(&mutex_);
    if (host_) *request.mutable_host() = *host_;
  }
  pb::CheckInReply reply;
  CheckRpc(Cancellable(kTimeout, stop,
                       [&](auto* context) {
                         return pb::Membership::Stub(channel_).CheckIn(context, request, &reply);
                       }),
           "its answer");

  adopts_ = reply.adopts();
  bulletin_ = reply.bulletin_digest();
  KnownRevocations().Add(reply.bulletin().revocations());
  if (config_.agent().joined() && !reply.bulletin().controllers().empty()) FollowLists(reply.bulletin());
  for (const std::string& renewed : reply.renewed()) try {
      if (!renewed.empty()) keyring_.Take(renewed);
    } catch (const std::exception& error) {
      LogWarning("a renewal can't be saved", {{"cause", error.what()}});
    }
}

void CheckIns::FollowLists(const pb::Bulletin& bulletin) {
  *nodes_.mutable_controllers() = bulletin.controllers();
  channel_.reset();  // its controller may no longer be listed there
  // A controller that has yet to be restarted may not know of the agent's site.
  if (bulletin.collectors().empty() ||
      std::ranges::equal(nodes_.collectors(), bulletin.collectors(), AreAlike))
    return;
  const Peers before = std::exchange(*nodes_.mutable_collectors(), bulletin.collectors());
  const absl::MutexLock lock(&mutex_);
  new_collectors_ = bulletin.collectors();
  // Lists have no order, so one that has none of the last one's collectors may be a stale controller's.
  if (std::ranges::find_first_of(before, bulletin.collectors(), AreAlike) == before.end())
    new_collectors_->MergeFrom(before);
}

Channels CheckIns::DialNeighbours() const {
  if (config_.has_etcd())
    return config_.controllers().empty() ? DialSupervisors(config_, credentials_) : Channels();
  Channels channels = DialAll(nodes_.collectors(), Role::kCollector, credentials_);
  if (config_.has_controller())
    std::ranges::move(DialAll(nodes_.controllers(), Role::kController, credentials_),
                      back_inserter(channels));
  return channels;
}

// A wrong address for a controller does no harm, since only a controller can answer there.
void CheckIns::AskNeighbours(const std::stop_token& stop) {
  if (neighbours_.empty()) neighbours_ = DialNeighbours();
  const SwapRound round = SwapWithAll(HeldNotices(), neighbours_, neighbours_.size(), credentials_.authority,
                                      kServersCheckInPeriod, stop);
  if (round.answered < neighbours_.size()) neighbours_.clear();
  if (!config_.agent().joined() || misses_ == 0) return;
  for (const pb::Peer& posted : round.controllers) {
    const auto is_it = [&](const pb::Peer& known) {
      return known.name() == posted.name() && known.join_address() == posted.join_address();
    };
    if (std::ranges::any_of(nodes_.controllers(), is_it)) continue;
    *nodes_.add_controllers() = posted;
    bulletin_ = 0;  // so that the next answer replaces the list
    thread_.Wake();
  }
}

// Any disk may be lost, and the certificate beside the config may have expired by then. It tries one
// controller in each step, so that a silent one holds up few check-ins.
void CheckIns::DepositRenewals(const std::stop_token& stop) try {
  const pb::Peer& controller = nodes_.controllers(static_cast<int>(steps_ % nodes_.controllers_size()));
  const std::vector<std::string> renewals = keyring_.Renewals();
  if (steps_ % kStepsPerDeposit == 0) deposited_.clear();
  if (deposited_[controller.name()] == renewals) return;
  pb::Certificates request;
  request.mutable_pems()->Add(renewals.begin(), renewals.end());
  google::protobuf::Empty reply;
  pb::Membership::Stub stub(DialController(controller));
  CheckRpc(
      Cancellable(kSecond, stop, [&](auto* context) { return stub.KeepRenewals(context, request, &reply); }),
      controller.name());
  deposited_[controller.name()] = renewals;
} catch (const Error& error) {
  LogDebug("a controller has no copy of the renewals yet", {{"cause", error.what()}});
}

void CheckIns::Save() try {
  const uint64_t version = KnownRevocations().version();
  if (version == 0 && !config_.agent().joined()) return;
  const std::string state = std::to_string(version) + HeldNotices().Digest() + nodes_.SerializeAsString();
  if (state == saved_) return;
  if (saved_.empty()) ReadBulletin(config_, credentials_.authority);  // that may have failed at the start
  pb::Bulletin bulletin = nodes_;
  bulletin.set_format(kBulletinFormat);
  bulletin.set_key(KeyDigest(credentials_.certificate));
  *bulletin.mutable_revocations() = KnownRevocations().List();
  *bulletin.mutable_notices() = HeldNotices().List();
  WriteFileDurably(BulletinFile(config_), bulletin.SerializeAsString());
  saved_ = state;
  save_failure_.clear();
} catch (const std::exception& error) {
  if (std::exchange(save_failure_, error.what()) != error.what())
    LogWarning("news from the controllers will not outlast a restart", {{"cause", error.what()}});
}

}  // namespace ripplemap
