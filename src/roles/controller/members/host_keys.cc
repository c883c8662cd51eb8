#include "roles/controller/members/host_keys.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/pki/join_refusal.h"
#include "roles/controller/members/adopter.h"

namespace ripplemap::controller {
namespace {

constexpr std::string_view kNeverJoined = "/never joined/";

Error NameIsTaken(const std::string& name) {
  return Error(
      "the cluster already has a host {0}; join under another --name, or have an operator run "
      "`ripplemap revoke agent {0}` and then make a new token",
      name);
}

// A Kubernetes node has a new key with each pod, and none of them is recorded.
bool IsPlain(const pb::Catalog::Host& host) {
  return host.source().empty() || host.source() == kAgentsSource;
}

// How many hosts of a site a token has admitted.
struct Joined {
  uint64_t ever = 0;
  uint64_t present = 0;  // those that are not retired
};

Joined CountJoined(const pb::Catalog& catalog, const std::string& site) {
  Joined joined;
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (host.site() != site || !HostKeys::HasJoined(host)) continue;
    ++joined.ever;
    if (!host.retired()) ++joined.present;
  }
  return joined;
}

void RequireUnspent(const pb::Invitation& invitation, const pb::Catalog& catalog) {
  const Joined joined = CountJoined(catalog, invitation.site());
  const auto has_reached = [](uint64_t count, uint64_t limit) { return limit != 0 && count >= limit; };
  if (has_reached(joined.ever, invitation.site_limit()) ||
      has_reached(joined.present, invitation.present_limit()))
    throw Error("the token is used up; make a new one with `ripplemap token`, perhaps with a higher --limit");
}

}  // namespace

Micros HostKeys::RevokedThrough(const std::string& host) const {
  return revoked_.Through(RoleName(Role::kAgent), host);
}

// Release 0.4.0 recorded no authority. Such a key counts as good, and its next check-in completes the record.
bool HostKeys::IsOfReplacedAuthority(const pb::Catalog::Host& host) const {
  return host.key().size() > authority_.size() && !host.key().ends_with(authority_);
}

bool HostKeys::IsHeld(const pb::Catalog::Host& host) const {
  return !host.key().empty() && !IsOfReplacedAuthority(host) &&
         host.certified_us() > RevokedThrough(host.name());
}

// A listed host's first key is taken for granted, which spares a version of the catalog for each. That is
// not so if its date lies ahead, where a revocation would not reach.
bool HostKeys::IsNews(const pb::Catalog::Host& host, const Holder& holder, Micros now) const {
  if (!IsPlain(host)) return false;
  if (host.key().empty()) return RevokedThrough(host.name()) > 0 || holder.since > now;
  return !host.key().ends_with(authority_) || holder.since > host.certified_us();
}

void HostKeys::Record(const Holder& holder, const std::string& key, pb::Catalog::Host& host) const {
  host.set_key(key + authority_);
  host.set_certified_us(std::max(host.certified_us(), holder.since));
}

void HostKeys::Note(const Holder& holder, const std::string& key, pb::Catalog::Host& host) const {
  Record(holder, HasJoined(host) ? key : key + std::string(kNeverJoined), host);
}

bool HostKeys::HasJoined(const pb::Catalog::Host& host) {
  return !host.key().empty() && host.key().find(kNeverJoined) == std::string::npos;
}

void HostKeys::Limit(uint32_t gain, const pb::Catalog& catalog, pb::Invitation& invitation) {
  const Joined joined = CountJoined(catalog, invitation.site());
  invitation.set_site_limit(joined.ever + gain);
  invitation.set_present_limit(joined.present + gain);
}

void HostKeys::RequireVacant(const pb::Catalog::Host& host, const pb::Invitation& invitation) const {
  const bool is_named = std::ranges::count(invitation.hosts(), host.name()) > 0;
  if (IsHeld(host) || (!IsPlain(host) && (!is_named || RevokedThrough(host.name()) == 0)))
    throw NameIsTaken(host.name());
  if (host.source().empty() && !is_named)
    throw Error("the catalog lists {0}, so it needs a token from `ripplemap token --host {0}`", host.name());
}

bool HostKeys::Admit(const pb::Invitation& invitation, const Holder& holder, const std::string& key,
                     pb::Catalog& catalog) const {
  const std::string& name = holder.identity.name;
  const auto found = std::ranges::find_if(*catalog.mutable_hosts(), [&](const pb::Catalog::Host& host) {
    return absl::EqualsIgnoreCase(host.name(), name);
  });
  const bool is_new = found == catalog.mutable_hosts()->end();
  const bool is_listed = !is_new && !found->retired() && found->source().empty();
  if (!is_new && found->name() != name) throw NameIsTaken(found->name());
  if (!is_new && IsRecorded(*found, key)) {  // its answer was lost
    if (found->certified_us() <= RevokedThrough(name)) throw Error("{}", KeyIsRevoked(name));
  } else {
    if (!is_new) RequireVacant(*found, invitation);
    // Whoever stole the key may have the token with which it joined.
    if (invitation.made_us() <= std::max(RevokedThrough(name), revoked_.Through(kTokens, name)))
      throw Error("{} was revoked after this token was made; make a new token", name);
    // A host that only changes its key is no gain.
    if (is_new || found->retired() || found->site() != invitation.site()) RequireUnspent(invitation, catalog);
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
  host.clear_retired_by_command();
  Record(holder, key, host);
  host.clear_silent_since_us();
  return is_listed;
}

}  // namespace ripplemap::controller
