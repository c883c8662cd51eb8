#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"

namespace ripplemap {

inline constexpr int kCertificateDays = 3650;
// Apple's systems refuse a server's certificate that lasts over 825 days, whoever signed it.
inline constexpr int kPageCertificateDays = 820;
// From this long before a certificate expires, nodes warn and `init` renews it.
inline constexpr Micros kRenewalNotice = 60 * kDay;

// A certificate authority with a P-256 key. Any thread may use it. Failures throw Error.
class Authority {
 public:
  // Makes a new one.
  explicit Authority(const std::string& name = "ripplemap", int days = kCertificateDays);
  // Takes an existing one, in PEM.
  Authority(const std::string& certificate, const std::string& key);

  // Makes a key and a certificate. Only collectors, detectors, controllers and etcd members can serve with
  // theirs, under Identity::ServerName() and each of `hosts` (IP addresses or DNS names).
  Credentials Issue(const Identity& identity, const std::vector<std::string>& hosts = {},
                    int days = kCertificateDays) const;

  // Gives it a new certificate with the same name and key, so that the old and the new each vouch for all
  // that it has issued or will issue. No other thread may be using it.
  void Renew();

  const std::string& certificate() const { return certificate_pem_; }
  std::string key() const;

 private:
  void SignOwn(const std::string& name, int days);

  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
  std::string certificate_pem_;
};

// Whom a certificate names, or nothing if it is not one of ours. Neither checks the signature.
std::optional<Identity> IdentityIn(const X509& certificate);
std::optional<Identity> IdentityIn(std::string_view certificate_pem);

// The last instant at which it is valid.
Micros ExpiryOf(std::string_view certificate_pem);

// Throws Error unless the key fits the certificate, which the authority signed and which is valid now.
void CheckCredentials(const Credentials& credentials);

}  // namespace ripplemap
