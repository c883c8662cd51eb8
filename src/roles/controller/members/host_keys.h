#pragma once

#include <string>

#include "plumbing/pki/revocations.h"
#include "proto/membership.pb.h"

namespace ripplemap::controller {

// The role in a revocation of join tokens: of all, or with a name, of their use for that host.
inline constexpr const char* kTokens = "tokens";

// The catalog's record of which key holds each host's name. A host's `key` is the digest of that key,
// followed by the digest of its authority's. `init` makes keys without telling anybody, so a listed host may
// always have one more, and only a token that names it can take its name. A mark stands between the two
// digests if the host has never joined.
class HostKeys {
 public:
  // `authority` is the digest of the present one's key. Both must outlive this.
  HostKeys(const std::string& authority, const Revocations& revoked)
      : authority_(authority), revoked_(revoked) {}

  // Whether the recorded key is neither revoked nor of a replaced authority.
  bool IsHeld(const pb::Catalog::Host& host) const;
  static bool IsRecorded(const pb::Catalog::Host& host, const std::string& key) {
    return host.key().starts_with(key);
  }
  // Whether the record is wrong, given that this good key of the host's is in use.
  bool IsNews(const pb::Catalog::Host& host, const Holder& holder, Micros now) const;
  // Records a key that is in use. Whether the host has joined stays as it was.
  void Note(const Holder& holder, const std::string& key, pb::Catalog::Host& host) const;
  // Whether a token has ever admitted it.
  static bool HasJoined(const pb::Catalog::Host& host);
  // Has the invitation end once its site has gained so many hosts, under new names or under earlier ones.
  static void Limit(uint32_t gain, const pb::Catalog& catalog, pb::Invitation& invitation);

  // Gives the name to that key, or throws Error. Returns whether the catalog lists the host.
  bool Admit(const pb::Invitation& invitation, const Holder& holder, const std::string& key,
             pb::Catalog& catalog) const;

 private:
  void Record(const Holder& holder, const std::string& key, pb::Catalog::Host& host) const;
  bool IsOfReplacedAuthority(const pb::Catalog::Host& host) const;
  Micros RevokedThrough(const std::string& host) const;
  void RequireVacant(const pb::Catalog::Host& host, const pb::Invitation& invitation) const;

  const std::string& authority_;
  const Revocations& revoked_;
};

}  // namespace ripplemap::controller
