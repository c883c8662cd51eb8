#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "plumbing/base/time.h"

namespace ripplemap {

enum class Role { kAgent, kCollector, kDetector, kController, kEtcd, kReader, kOperator };

std::string_view RoleName(Role role);
std::optional<Role> ParseRole(std::string_view name);

// Whom a certificate names. Its subject has the role as OU and the name as CN.
struct Identity {
  Role role = Role::kReader;
  std::string name;  // for an agent, its host's name in the catalog

  // The DNS name that a server's certificate holds and its clients expect, wherever it listens.
  std::string ServerName() const;
  friend bool operator==(const Identity&, const Identity&) = default;
};

// One key of an identity. A renewal keeps both fields.
struct Holder {
  Identity identity;
  Micros since = 0;  // when the key was first certified

  friend bool operator==(const Holder&, const Holder&) = default;
};

// What one end of a TLS connection needs, all in PEM.
struct Credentials {
  struct Files {
    std::string authority;
    std::string certificate;
    std::string key;
  };

  std::string authority;
  std::string certificate;
  std::string key;
  // If set, each new connection takes what these hold at its time, so that renewals need no restart.
  std::optional<Files> followed;
};

// What a cluster is known by, if this is the certificate of its first authority.
std::string ClusterIdFrom(const std::string& authority_pem);

}  // namespace ripplemap
