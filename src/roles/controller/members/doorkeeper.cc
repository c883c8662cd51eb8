#include "roles/controller/members/doorkeeper.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/log.h"
#include "plumbing/pki/revocations.h"
#include "roles/controller/members/adopter.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kJoinedLifetime = 365 * kDay;
constexpr Micros kLongestToken = 90 * kDay;
constexpr size_t kLongestName = 253;
constexpr const char* kTokens = "tokens";

void CheckName(const std::string& name) {
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_'; };
  if (!name.empty() && name.size() <= kLongestName && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_plain))
    return;
  throw Error("{:?} can't name a host: use up to {} letters, digits, dots, - and _",
              name.substr(0, kLongestName), kLongestName);
}

Micros RevokedThrough(const std::string& host) {
  return KnownRevocations().Through(RoleName(Role::kAgent), host);
}

// Whether no key that the name ever had is still good.
bool IsRevoked(const pb::Catalog::Host& host) {
  return RevokedThrough(host.name()) >= std::max<Micros>(host.certified_us(), 1);
}

Error NameIsTaken(const std::string& name) {
  return Error(
      "the cluster already has a host {0}; join under another --name, or have an operator run "
      "`ripplemap revoke agent {0}` and then make a new token",
      name);
}

void RequireVacant(const pb::Catalog::Host& host, const pb::Invitation& invitation) {
  // Whoever stole the key may have the token with which it joined.
  if (IsRevoked(host) && invitation.made_us() <= RevokedThrough(host.name()))
    throw Error("{} was revoked after this token was made; make a new token", host.name());
  if (IsRevoked(host)) return;
  if (!host.key().empty() || !host.source().empty()) throw NameIsTaken(host.name());
  if (std::ranges::count(invitation.hosts(), host.name()) == 0)
    throw Error("the catalog lists {0}, so it needs a token from `ripplemap token --host {0}`", host.name());
}

void Admit(const pb::Invitation& invitation, const Holder& holder, const std::string& key,
           pb::Catalog& catalog) {
  const std::string& name = holder.identity.name;
  const auto found = std::ranges::find_if(*catalog.mutable_hosts(), [&](const pb::Catalog::Host& host) {
    return absl::EqualsIgnoreCase(host.name(), name);
  });
  const bool is_new = found == catalog.mutable_hosts()->end();
  const bool is_listed = !is_new && !found->retired() && found->source().empty();
  if (!is_new) {
    if (found->name() != name) throw NameIsTaken(found->name());
    if (found->key() == key && IsRevoked(*found)) throw Error("this key of {} is revoked", name);
    if (found->key() != key) RequireVacant(*found, invitation);  // or else its answer was lost
  }
  if (is_listed && found->site() != invitation.site())
    throw Error("the catalog has {} in site {:?}, but the token is for {:?}", name, found->site(),
                invitation.site());

  pb::Catalog::Host& host = is_new ? *catalog.add_hosts() : *found;
  host.set_name(name);
  host.set_site(invitation.site());
  if (!is_listed) host.set_source(kAgentsSource);
  if (host.retired()) host.clear_addresses();  // others may have them by now
  host.set_retired(false);
  host.set_key(key);
  host.set_certified_us(std::max(host.certified_us(), holder.since));
  host.clear_silent_since_us();
}

}  // namespace

Doorkeeper::Doorkeeper(const pb::Config& config, std::vector<Authority> authorities, const Clock& clock,
                       Hooks hooks)
    : config_(config), authorities_(std::move(authorities)), clock_(clock), hooks_(std::move(hooks)) {}

const Authority& Doorkeeper::authority() const {
  if (authorities_.empty())
    throw Error(
        "joining is off; run `ripplemap init --joining`, and restart the nodes with their new folders");
  return authorities_.front();
}

Micros Doorkeeper::Now() const {
  Micros now = clock_.Now();
  for (const pb::Revocation& known : KnownRevocations().List()) now = std::max(now, known.through_us() + 1);
  return now;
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
  const std::set<std::string> reporting =
      request.hosts().empty() ? std::set<std::string>() : hooks_.reporting();
  for (const std::string& host : request.hosts()) {
    CheckName(host);
    // The catalog doesn't know which of its hosts were given keys by `init`.
    if (reporting.contains(host) && RevokedThrough(host) == 0)
      throw Error("{0} has an agent; to replace it, first run `ripplemap revoke agent {0}`", host);
  }
  pb::Invitation invitation;
  invitation.set_site(site);
  invitation.set_made_us(Now());
  invitation.set_expires_us(clock_.Now() + request.lifetime_us());
  *invitation.mutable_hosts() = request.hosts();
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
  if (clock_.Now() >= invitation.expires_us())
    throw Error("the token has expired; make a new one with `ripplemap token`");
  hooks_.refresh();
  if (invitation.made_us() <= KnownRevocations().Through(kTokens, ""))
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
  if ((host.source().empty() || !host.key().empty()) && !IsRevoked(host)) {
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
  const Holder holder{{Role::kAgent, host.name}, Now()};
  const Micros lifetime = config_.controller().joining().certificate_seconds() * kSecond;
  pb::JoinReply reply;
  *reply.mutable_config() = ConfigFor(host);
  reply.set_certificate(
      authority().Certify(holder, request.key_request(), lifetime != 0 ? lifetime : kJoinedLifetime));
  if (invitation) {
    Claim claim{.invitation = *invitation, .holder = holder, .key = KeyDigest(reply.certificate())};
    Enter(claim);
  }
  LogInfo("a host has joined", {{"host", host.name}, {"site", host.site}});
  return reply;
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
      hooks_.amend([&](pb::Catalog& catalog) {
        for (Claim* one : claims) try {
            one->failure = nullptr;
            Admit(one->invitation, one->holder, one->key, catalog);
          } catch (const Error&) {
            one->failure = std::current_exception();
          }
      });
    } catch (const std::exception&) {
      for (Claim* one : claims) one->failure = std::current_exception();
    }
    for (Claim* one : claims) one->done = true;
  }
  if (claim.failure) std::rethrow_exception(claim.failure);
}

std::string Doorkeeper::Renew(const Identity& caller, const std::string& certificate) const {
  for (const Authority& signer : authorities_) {
    if (!signer.HasSigned(certificate)) continue;
    const std::optional<Holder> holder = HolderOf(certificate);
    if (!holder || (holder->identity == caller && !KnownRevocations().Covers(*holder)))
      return signer.Renew(certificate);
  }
  return "";
}

pb::Revocation Doorkeeper::Revoke(pb::Revocation revocation) {
  hooks_.refresh();
  const std::string& name = revocation.name();
  const std::optional<Role> role = ParseRole(revocation.role());
  if (!role && (revocation.role() != kTokens || !name.empty()))
    throw Error("expected `tokens`, or a role and a name, such as `agent web7`");
  if (revocation.through_us() < 0 || revocation.through_us() > clock_.Now() + kDay)
    throw Error("the certificate is dated in the future; check the clocks");

  if (revocation.through_us() == 0) {
    revocation.set_through_us(Now());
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
  hooks_.save(revocation);
  RevocationList list;
  *list.Add() = revocation;
  KnownRevocations().Add(list);
  LogInfo("revoked", {{"role", revocation.role()}, {"name", name}});
  return revocation;
}

}  // namespace ripplemap::controller
