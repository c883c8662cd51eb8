#include "roles/controller/server/membership.h"

#include <xxhash.h>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/node/check_ins.h"
#include "plumbing/node/keyring.h"
#include "plumbing/pki/notices.h"
#include "plumbing/rpc/notice_board.h"
#include "plumbing/rpc/tls.h"
#include "proto/membership.grpc.pb.h"
#include "roles/controller/members/adopter.h"
#include "roles/controller/server/serve.h"

namespace ripplemap::controller {
namespace {

using google::protobuf::Empty;
using grpc::ServerContext;
using grpc::Status;

// After this long without the settings, a controller sends nodes to another for their revocations.
constexpr Micros kFreshFor = 5 * kSecond;
constexpr int kMostRenewals = 8;
constexpr int kMaxJoinPortBytes = 1 << 20;

std::vector<Authority> AuthoritiesOf(const Node& node) try {
  if (!node.config.controller().has_joining()) return {};
  const pb::Joining& joining = node.config.controller().joining();
  return {Authority(node.credentials.authority, ReadFile(joining.authority_key())),
          Authority(ReadFile(node.config.etcd_tls().authority()), ReadFile(joining.etcd_authority_key()))};
} catch (const Error& error) {
  throw Error("controller.joining: {}", error.what());
}

void RequireFew(int renewals) {
  if (renewals > kMostRenewals) throw Error("ask for at most {} renewals", kMostRenewals);
}

std::set<std::string> ReportingHosts(std::map<std::string, SiteClient>& sites) {
  std::set<std::string> hosts;
  for (auto& [name, site] : sites) {
    for (const pb::AgentState& agent : site.Agents()) hosts.insert(agent.host());
  }
  return hosts;
}

}  // namespace

class Membership::Service final : public pb::Membership::Service {
 public:
  explicit Service(Membership& owner) : owner_(owner) {}

  Status GetAuthority(ServerContext* /*context*/, const Empty* /*request*/,
                      pb::AuthorityCertificate* reply) override {
    reply->set_pem(AuthorityPem());
    return Status::OK;
  }
  Status Join(ServerContext* /*context*/, const pb::JoinRequest* request, pb::JoinReply* reply) override {
    return Answer(reply, [&] {
      pb::JoinReply joined = owner_.doorkeeper_.Join(*request);
      joined.set_authority(AuthorityPem());
      return joined;
    });
  }
  Status CheckIn(ServerContext* context, const pb::CheckInRequest* request,
                 pb::CheckInReply* reply) override {
    const std::optional<Holder> caller = CallerOf(*context);
    if (!caller) return {grpc::PERMISSION_DENIED, "this call needs a certificate"};
    return Answer(reply, [&] { return owner_.CheckIn(*caller, CertificateOf(*context), *request); });
  }
  Status KeepRenewals(ServerContext* context, const pb::Certificates* request, Empty* reply) override {
    Identity caller;
    const auto keep = [&] {
      owner_.KeepRenewals(caller, *request);
      return Empty();
    };
    return Serve(context, {Role::kAgent, Role::kCollector, Role::kDetector, Role::kController, Role::kEtcd},
                 reply, keep, &caller);
  }
  Status RecallRenewals(ServerContext* /*context*/, const pb::Certificates* request,
                        pb::Certificates* reply) override {
    return Answer(reply, [&] { return owner_.RecallRenewals(*request); });
  }
  Status Invite(ServerContext* context, const pb::InviteRequest* request, pb::JoinToken* reply) override {
    return Serve(context, {Role::kOperator}, reply, [&] { return owner_.doorkeeper_.Invite(*request); });
  }
  Status Revoke(ServerContext* context, const pb::Revocation* request, pb::Revocation* reply) override {
    return Serve(context, {Role::kOperator}, reply, [&] { return owner_.doorkeeper_.Revoke(*request); });
  }
  Status GetHostNews(ServerContext* context, const pb::HostNews::Cursor* cursor,
                     pb::HostNews* reply) override {
    return Serve(context, {Role::kController}, reply, [&] { return owner_.reports_.Since(*cursor); });
  }

 private:
  std::string AuthorityPem() const {
    return owner_.parts_.node.keyring.Follow(owner_.config_.tls()).authority;
  }

  Membership& owner_;
};

Membership::Membership(Parts parts)
    : parts_(std::move(parts)),
      config_(parts_.node.config),
      renewals_(std::filesystem::path(config_.data_dir()) / "kept-certificates"),
      doorkeeper_(config_, AuthoritiesOf(parts_.node), KnownRevocations(),
                  {.now = [this] { return parts_.controller.witnesses().clocks().Now(); },
                   .catalog = [this] { return catalog(); },
                   .amend = [this](const auto& edit) { parts_.controller.editor().Amend(edit); },
                   .save = [this](const RevocationList& list) { parts_.controller.editor().Revoke(list); },
                   .refresh = [this] { Refresh(); },
                   .reporting = [this] { return ReportingHosts(parts_.sites); },
                   .latest_key_seen = LatestKeySeen,
                   .review = parts_.review}),
      inner_(std::make_unique<Service>(*this)),
      outer_(std::make_unique<Service>(*this)),
      refresher_(kSecond, [this](const std::stop_token&) {
        try {
          Refresh();
        } catch (const std::exception& error) {
          LogDebug("can't read the revocations", {{"cause", error.what()}});
        }
      }) {
  KnownRevocations().Add(parts_.controller.SavedSettings().revocations());
  HeldNotices().SignWith(parts_.node.credentials);
  if (!config_.controller().has_joining()) {
    etcd_notices_.SignWith(parts_.node.keyring.Follow(config_.etcd_tls()));
    etcd_teller_.emplace(kServersCheckInPeriod,
                         [this](const std::stop_token& stop) { TellEtcdMembers(stop); });
    return;
  }
  join_port_.emplace(
      config_.controller().joining().listen(), parts_.node.keyring.FollowWithAllAuthorities(config_.tls()),
      std::vector{outer_.get()},
      [](grpc::ServerBuilder& builder) { builder.SetMaxReceiveMessageSize(kMaxJoinPortBytes); },
      RpcServer::Callers::kAnybody);
}

Membership::~Membership() = default;

// Callers that have waited for their turn share the read that began meanwhile.
void Membership::Refresh() {
  const Micros asked_at = SystemClock().Steady();
  const absl::MutexLock turn(&refreshing_);
  if (const absl::MutexLock lock(&mutex_); refreshed_at_ > asked_at) return;
  const Micros began_at = SystemClock().Steady();
  const RevocationList known = KnownRevocations().List();
  const pb::StoredSettings settings = parts_.controller.GetHead().settings();
  KnownRevocations().Add(settings.revocations());
  KnownRevocations().NoteCurrent();
  Revocations stored;
  stored.Add(settings.revocations());
  if (const RevocationList lost = stored.Lacking(known); !lost.empty())
    parts_.controller.editor().Revoke(lost);
  pb::Bulletin all;
  *all.mutable_revocations() = KnownRevocations().List();
  *all.mutable_collectors() = config_.collectors();
  *all.mutable_controllers() = config_.controllers();
  const std::string bytes = all.SerializeAsString();
  digest_ = XXH3_64bits(bytes.data(), bytes.size());

  std::shared_ptr<const Catalog> changed;
  if (settings.catalog() != catalog_id_)
    changed = std::make_shared<Catalog>(ReadCatalog(parts_.archive, settings.catalog()));
  catalog_id_ = settings.catalog();
  const absl::MutexLock lock(&mutex_);
  if (changed) catalog_.swap(changed);
  refreshed_at_ = began_at;
}

std::shared_ptr<const Catalog> Membership::catalog() const {
  const absl::MutexLock lock(&mutex_);
  if (!catalog_ || SystemClock().Steady() - refreshed_at_ > kFreshFor)
    throw Unavailable("this controller can't read the settings");
  return catalog_;
}

// With no join port they can't call.
void Membership::TellEtcdMembers(const std::stop_token& stop) {
  if (KnownRevocations().version() == 0) return;
  const Credentials credentials = parts_.node.keyring.Follow(config_.etcd_tls());
  const Channels members = DialSupervisors(config_, credentials);
  SwapWithAll(etcd_notices_, members, members.size(), credentials.authority, kSecond, stop);
}

void Membership::KeepRenewals(const Identity& caller, const pb::Certificates& renewals) {
  RequireFew(renewals.pems_size());
  const absl::MutexLock turn(&keeping_);
  for (const std::string& renewal : renewals.pems()) {
    if (doorkeeper_.SignerOfOwn(caller, renewal) != nullptr && !renewals_.Find(renewal))
      renewals_.Save(FirstCertificate(renewal));
  }
}

pb::Certificates Membership::RecallRenewals(const pb::Certificates& expired) const {
  RequireFew(expired.pems_size());
  pb::Certificates kept;
  for (const std::string& certificate : expired.pems()) {
    if (const std::optional<std::string> renewal = renewals_.Find(certificate)) kept.add_pems(*renewal);
  }
  return kept;
}

pb::CheckInReply Membership::CheckIn(const Holder& caller, std::string_view certificate,
                                     const pb::CheckInRequest& request) {
  pb::CheckInReply reply;
  if (KnownRevocations().Covers(caller)) {
    *reply.mutable_bulletin()->add_revocations() = RevocationOf(caller);
    return reply;
  }
  RequireFew(request.renew_size());
  const std::shared_ptr<const Catalog> current = catalog();
  const HostId host =
      caller.identity.role == Role::kAgent ? current->FindHost(caller.identity.name) : kNoHost;
  if (host != kNoHost) doorkeeper_.NoteKey(current->host(host), caller, certificate, request.site());
  if (host == kNoHost && caller.identity.role == Role::kAgent)
    doorkeeper_.Readmit(caller, certificate, request.site());
  reply.set_bulletin_digest(digest_);
  if (request.bulletin() != reply.bulletin_digest()) {
    pb::Bulletin& bulletin = *reply.mutable_bulletin();
    *bulletin.mutable_revocations() = KnownRevocations().List();
    *bulletin.mutable_controllers() = config_.controllers();
    for (const pb::Peer& collector : config_.collectors()) {
      if (collector.site() == request.site()) *bulletin.add_collectors() = collector;
    }
  }
  for (const std::string& due : request.renew()) reply.add_renewed(doorkeeper_.Renew(caller.identity, due));
  if (caller.identity.role == Role::kAgent && request.has_host())
    reports_.Note(caller.identity.name, request.host());
  // One that has only just joined, or that comes back from retirement, is not in this catalog yet. A listed
  // service has its container's addresses from the survey.
  reply.set_adopts(host == kNoHost || MayAdoptOn(current->host(host), current->data()) ||
                   !current->ServicesOn(host).empty());
  return reply;
}

}  // namespace ripplemap::controller
