#include "roles/controller/members/doorkeeper.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/log.h"
#include "roles/controller/members/adopter.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kJoinedLifetime = 365 * kDay;
constexpr Micros kLongestToken = 90 * kDay;
constexpr uint32_t kDefaultTokenLimit = 100;
constexpr size_t kKeyDigestBytes = 32;
constexpr size_t kLongestName = 253;
constexpr std::string_view kByToken = "joined by token";  // the remark in such a host's certificate
// etcd's requests are limited to 8 MiB, and a takeover's holds these and the policy four times.
constexpr size_t kMaxRevocationBytes = 1 << 20;

void CheckName(const std::string& name) {
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_'; };
  if (!name.empty() && name.size() <= kLongestName && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_plain))
    return;
  throw Error("{:?} can't name a host: use up to {} letters, digits, dots, - and _",
              name.substr(0, kLongestName), kLongestName);
}

Micros JoinedLifetime(const pb::Config& config) {
  const Micros seconds = config.controller().joining().certificate_seconds();
  return seconds != 0 ? seconds * kSecond : kJoinedLifetime;
}

// In a record, it stands for a key from a join that the catalog doesn't know of, which may be a pod's.
std::string UnknownJoin() { return std::string(kKeyDigestBytes, '\0'); }

void RequireRoom(const Revocations& revoked) {
  pb::Bulletin all;
  *all.mutable_revocations() = revoked.List();
  if (all.ByteSizeLong() > kMaxRevocationBytes)
    throw Error("the names of revoked hosts may take at most {} KiB", kMaxRevocationBytes >> 10);
}

}  // namespace

Doorkeeper::Doorkeeper(const pb::Config& config, std::vector<Authority> authorities, Revocations& revoked,
                       Hooks hooks)
    : config_(config),
      authorities_(std::move(authorities)),
      authority_digest_(authorities_.empty() ? "" : KeyDigest(authorities_.front().certificate())),
      revoked_(revoked),
      hooks_(std::move(hooks)) {}

const Authority& Doorkeeper::authority() const {
  if (authorities_.empty())
    throw Error(
        "joining is off; run `ripplemap init --joining`, and restart the nodes with their new folders");
  return authorities_.front();
}

// The collectors remember an agent for a while after its key has ended.
void Doorkeeper::RequireNoAgent(const std::vector<std::string>& hosts) const {
  const std::shared_ptr<const Catalog> catalog = hooks_.catalog();
  std::optional<std::set<std::string>> reporting;
  for (const std::string& host : hosts) {
    const HostId id = catalog->FindHost(host);
    const bool has_ended = id == kNoHost || catalog->host(id).key().empty()
                               ? revoked_.Through(RoleName(Role::kAgent), host) > 0
                               : !keys().IsHeld(catalog->host(id));
    if (has_ended) continue;
    if (!reporting) reporting = hooks_.reporting();
    if (reporting->contains(host))
      throw Error("{0} has an agent; to replace it, first run `ripplemap revoke agent {0}`", host);
  }
}

pb::JoinToken Doorkeeper::Invite(const pb::InviteRequest& request) {
  pb::JoinToken token;
  token.set_pin(KeyDigest(authority().certificate()));
  if (request.lifetime_us() <= 0 || request.lifetime_us() > kLongestToken)
    throw Error("--for: a token must expire, within {} days", kLongestToken / kDay);
  std::set<std::string> sites;
  for (const pb::Peer& collector : config_.collectors()) sites.insert(collector.site());
  const std::string site = request.site().empty() && sites.size() == 1 ? *sites.begin() : request.site();
  if (!sites.contains(site)) throw Error("--site: expected one of {}", fmt::join(sites, ", "));

  hooks_.refresh();
  for (const std::string& host : request.hosts()) CheckName(host);
  RequireNoAgent({request.hosts().begin(), request.hosts().end()});
  pb::Invitation invitation;
  invitation.set_site(site);
  invitation.set_made_us(revoked_.Latest() + 1);
  invitation.set_expires_us(hooks_.now() + request.lifetime_us());
  *invitation.mutable_hosts() = request.hosts();
  if (request.hosts().empty()) {
    HostKeys::Limit(request.limit() != 0 ? request.limit() : kDefaultTokenLimit, hooks_.catalog()->data(),
                    invitation);
  }
  for (const pb::Peer& controller : config_.controllers()) token.add_controllers(controller.join_address());
  token.set_invitation(invitation.SerializeAsString());
  token.set_seal(authority().Seal(token.invitation()));
  return token;
}

pb::Invitation Doorkeeper::Open(const pb::JoinToken& token) const {
  pb::Invitation invitation;
  if (!authority().HasSealed(token.invitation(), token.seal()) ||
      !invitation.ParseFromString(token.invitation()))
    throw Error("the token is not one of this cluster's");
  if (hooks_.now() >= invitation.expires_us())
    throw Error("the token has expired; make a new one with `ripplemap token`");
  hooks_.refresh();
  if (invitation.made_us() <= revoked_.Through(kTokens, ""))
    throw Error("the token is revoked; make a new one with `ripplemap token`");
  return invitation;
}

VouchedHost Doorkeeper::Vouch(const std::string& service_account_token) const {
  if (!hooks_.review) throw Error("the controllers watch no Kubernetes cluster");
  VouchedHost node = hooks_.review(service_account_token);
  hooks_.refresh();
  const std::shared_ptr<const Catalog> catalog = hooks_.catalog();
  const HostId id = catalog->FindHost(node.name);
  if (id == kNoHost) return node;
  const pb::Catalog::Host& host = catalog->host(id);
  if ((keys().IsHeld(host) && !HostKeys::IsRecorded(host, UnknownJoin())) ||
      (host.source().empty() && revoked_.Through(RoleName(Role::kAgent), host.name()) == 0)) {
    throw Error(
        "the node {0} has the name of a plain host; if they are one machine, run "
        "`ripplemap revoke agent {0}`, and else give the Kubernetes cluster a name",
        node.name);
  }
  return node;
}

pb::Config Doorkeeper::ConfigFor(const VouchedHost& host) const {
  const pb::Joining& joining = config_.controller().joining();
  pb::Config config;
  config.set_name(host.name);
  config.set_site(host.site);
  config.set_metrics_listen(joining.agent_metrics_listen());
  config.set_log_level(joining.agent_log_level());
  config.set_cluster_id(config_.cluster_id());
  for (const pb::Peer& collector : config_.collectors()) {
    if (collector.site() == host.site) *config.add_collectors() = collector;
  }
  if (config.collectors().empty()) throw Error("the site {:?} has no collectors", host.site);
  *config.mutable_controllers() = config_.controllers();
  *config.mutable_agent() = joining.agent();
  config.mutable_agent()->set_joined(true);
  return config;
}

pb::JoinReply Doorkeeper::Join(const pb::JoinRequest& request) {
  std::optional<pb::Invitation> invitation;
  if (!request.has_service_account_token()) {
    invitation = Open(request.token());
    CheckName(request.name());
    if (!invitation->hosts().empty() && std::ranges::count(invitation->hosts(), request.name()) == 0)
      throw Error("the token is only for {}, and not for {}", fmt::join(invitation->hosts(), ", "),
                  request.name());
  }
  const VouchedHost host =
      invitation ? VouchedHost{request.name(), invitation->site()} : Vouch(request.service_account_token());
  pb::JoinReply reply;
  *reply.mutable_config() = ConfigFor(host);
  const Micros now = hooks_.now();
  const auto certify = [&](const Holder& holder) {
    return authority().Certify(holder, request.key_request(), JoinedLifetime(config_), now,
                               invitation ? kByToken : "");
  };
  const std::shared_ptr<const Catalog> catalog = hooks_.catalog();
  const HostId id = catalog->FindHost(host.name);
  const pb::Catalog::Host known = id == kNoHost ? pb::Catalog::Host() : catalog->host(id);
  Holder holder{
      {Role::kAgent, host.name},
      std::max({now, revoked_.Through(RoleName(Role::kAgent), host.name) + 1, known.certified_us() + 1})};
  reply.set_certificate(certify(holder));
  if (invitation) {
    const std::string key = KeyDigest(reply.certificate());
    if (HostKeys::IsRecorded(known, key)) {
      holder.since = known.certified_us();
      reply.set_certificate(certify(holder));
    }
    if (!invitation->hosts().empty() && id != kNoHost && known.key().empty()) RequireNoAgent({host.name});
    Claim claim{.apply = [&](pb::Catalog& amended, RevocationList& displaced) {
      // The folder that `init` wrote for it would make a second holder.
      if (keys().Admit(*invitation, holder, key, amended))
        *displaced.Add() = RevocationOf({holder.identity, holder.since - 1});
    }};
    Enter(claim);
  }
  LogInfo("a host has joined", {{"host", host.name}, {"site", host.site}});
  return reply;
}

// The certificates of 0.4.0 have no remark, and so look like pods'.
bool Doorkeeper::HadToken(std::string_view certificate) const {
  return RemarkIn(certificate) == kByToken ||
         (!hooks_.review && ValidityOf(certificate).lifetime() == JoinedLifetime(config_));
}

void Doorkeeper::NoteKey(const pb::Catalog::Host& host, const Holder& caller, std::string_view certificate,
                         const std::string& site) try {
  if (authorities_.empty()) return;
  if (caller.since < host.certified_us() && HostKeys::HasJoined(host) && keys().IsHeld(host) &&
      !HostKeys::IsRecorded(host, UnknownJoin()) && !HostKeys::IsRecorded(host, KeyDigest(certificate)) &&
      HadToken(certificate)) {
    RevocationList displaced;
    *displaced.Add() = RevocationOf(caller);
    Save(displaced);
    return LogWarning("revoked a key whose name has gone to a later one", {{"host", host.name()}});
  }
  const Micros now = hooks_.now();
  if (!keys().IsNews(host, caller, now)) return;
  const bool has_moved = host.source() == kAgentsSource && caller.since > host.certified_us() &&
                         HadToken(certificate) &&
                         std::ranges::count(config_.collectors(), site, &pb::Peer::site) > 0;
  std::string key = KeyDigest(certificate);
  if (!HostKeys::IsRecorded(host, key) && ValidityOf(certificate).lifetime() == JoinedLifetime(config_))
    key = UnknownJoin();
  Claim claim{.apply = [&](pb::Catalog& catalog, RevocationList& /*displaced*/) {
    for (pb::Catalog::Host& entry : *catalog.mutable_hosts()) {
      if (entry.name() != caller.identity.name || !keys().IsNews(entry, caller, now)) continue;
      keys().Note(caller, key, entry);
      if (has_moved) entry.set_site(site);
    }
  }};
  Enter(claim);
} catch (const Error& error) {
  LogWarning("can't record an agent's key yet", {{"host", caller.identity.name}, {"cause", error.what()}});
}

// A pod's node must not become a plain host.
void Doorkeeper::Readmit(const Holder& caller, std::string_view certificate, const std::string& site) try {
  if (authorities_.empty() || !HadToken(certificate) || revoked_.Covers(caller) ||
      !authority().HasSigned(std::string(certificate)))
    return;
  pb::Invitation invitation;
  invitation.set_site(ConfigFor({caller.identity.name, site}).site());
  invitation.set_made_us(revoked_.Latest() + 1);
  Claim claim{.apply = [&](pb::Catalog& catalog, RevocationList& /*displaced*/) {
    keys().Admit(invitation, caller, KeyDigest(certificate), catalog);
  }};
  Enter(claim);
} catch (const Error& error) {
  LogWarning("can't list a joined host again", {{"host", caller.identity.name}, {"cause", error.what()}});
}

void Doorkeeper::Save(const RevocationList& revocations) {
  if (revocations.empty()) return;
  hooks_.save(revocations);
  revoked_.Add(revocations);
}

// Each version of the catalog costs every controller and detector some work, so a crowd shares one.
void Doorkeeper::Enter(Claim& claim) {
  {
    const absl::MutexLock lock(&mutex_);
    waiting_.push_back(&claim);
  }
  const absl::MutexLock turn(&entering_);
  if (!claim.done) {
    std::vector<Claim*> claims;
    {
      const absl::MutexLock lock(&mutex_);
      claims.swap(waiting_);
    }
    try {
      RevocationList displaced;
      hooks_.amend([&](pb::Catalog& catalog) {
        displaced.Clear();
        for (Claim* one : claims) try {
            one->failure = nullptr;
            one->apply(catalog, displaced);
          } catch (const Error&) {
            one->failure = std::current_exception();
          }
      });
      Save(displaced);
    } catch (const std::exception&) {
      for (Claim* one : claims) one->failure = std::current_exception();
    }
    for (Claim* one : claims) one->done = true;
  }
  if (claim.failure) std::rethrow_exception(claim.failure);
}

const Authority* Doorkeeper::SignerOfOwn(const Identity& caller, const std::string& certificate) const {
  for (const Authority& signer : authorities_) {
    if (!signer.HasSigned(certificate)) continue;
    const std::optional<Holder> holder = HolderOf(certificate);
    if (!holder || (holder->identity == caller && !revoked_.Covers(*holder))) return &signer;
  }
  return nullptr;
}

std::string Doorkeeper::Renew(const Identity& caller, const std::string& certificate) const {
  const Authority* signer = SignerOfOwn(caller, certificate);
  return signer != nullptr ? signer->Renew(certificate, hooks_.now()) : "";
}

pb::Revocation Doorkeeper::Revoke(pb::Revocation revocation) {
  hooks_.refresh();
  const std::string& name = revocation.name();
  const std::optional<Role> role = ParseRole(revocation.role());
  if (!role && (revocation.role() != kTokens || !name.empty()))
    throw Error("expected `tokens`, or a role and a name, such as `agent web7`");
  if (revocation.through_us() < 0 || revocation.through_us() > hooks_.now() + kDay)
    throw Error("the certificate is dated in the future; check the clocks");

  if (revocation.through_us() == 0) {
    // The clock only reaches keys that `init` has made and that nobody has used yet.
    const Micros latest = role ? hooks_.latest_key_seen({*role, name}) : revoked_.Latest() + 1;
    revocation.set_through_us(
        std::max({hooks_.now(), latest, revoked_.Through(revocation.role(), name) + 1}));
    // A misspelt name would leave the key good, and the operator content.
    bool known = !role || ((role == Role::kReader || role == Role::kOperator) && name == revocation.role());
    for (const auto& [its_role, peers] : {std::pair{Role::kCollector, &config_.collectors()},
                                          {Role::kDetector, &config_.detectors()},
                                          {Role::kController, &config_.controllers()},
                                          {Role::kEtcd, &config_.etcd_members()}})
      known |= role == its_role && std::ranges::count(*peers, name, &pb::Peer::name) > 0;
    const std::shared_ptr<const Catalog> catalog = hooks_.catalog();
    for (const pb::Catalog::Host& host : catalog->data().hosts()) {
      if (role != Role::kAgent || host.name() != name) continue;
      known = true;
      revocation.set_through_us(std::max(revocation.through_us(), host.certified_us()));
    }
    if (!known)
      throw Error("the cluster has no {} {:?}; for one that it once had, give --certificate",
                  revocation.role(), name);
  }
  RevocationList list;
  *list.Add() = revocation;
  if (role == Role::kAgent) {
    if (revoked_.Through(revocation.role(), name) == 0) RequireRoom(revoked_);
    // No token so far may take the name. Reaching further with the keys would revoke the next one too.
    if (const Micros last_token = revoked_.Latest() + 1; last_token > revocation.through_us()) {
      pb::Revocation& tokens = *list.Add() = revocation;
      tokens.set_role(kTokens);
      tokens.set_through_us(last_token);
    }
  }
  Save(list);
  LogInfo("revoked", {{"role", revocation.role()}, {"name", name}});
  return revocation;
}

}  // namespace ripplemap::controller
