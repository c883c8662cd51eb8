#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "plumbing/pki/certificate.h"

namespace ripplemap {

inline constexpr Micros kCertificateLifetime = 3650 * kDay;
// Apple's systems refuse a server's certificate that lasts over 825 days, whoever signed it.
inline constexpr Micros kPageCertificateLifetime = 820 * kDay;

// A certificate authority with a P-256 key. Any thread may use it. All is in PEM, and failures throw Error.
class Authority {
 public:
  // Makes a new one.
  explicit Authority(const std::string& name = "ripplemap", Micros lifetime = kCertificateLifetime);
  // Takes an existing one.
  Authority(const std::string& certificate, const std::string& key);

  // Makes a key and a certificate. Only collectors, detectors, controllers and etcd members can serve with
  // theirs, under Identity::ServerName() and each of `hosts` (IP addresses or DNS names). The key counts as
  // later than one whose Holder::since is `after`, whatever the clock says.
  Credentials Issue(const Identity& identity, const std::vector<std::string>& hosts = {},
                    Micros lifetime = kCertificateLifetime, Micros after = 0) const;
  // Makes a certificate for the key in a KeyRequest(). Nothing else that the request asks for is heeded.
  // Renewals keep the remark.
  std::string Certify(const Holder& holder, std::string_view key_request, Micros lifetime,
                      Micros now = SystemClock().Now(), std::string_view remark = "") const;

  bool HasSigned(std::string_view certificate) const;
  // The same certificate, with its lifetime begun afresh. It must be one that this authority signed. If it is
  // the authority's own, the old and the new each vouch for all that it has issued or will issue.
  std::string Renew(std::string_view certificate, Micros now = SystemClock().Now()) const;

  // A digest of the text that only holders of this authority's key can make.
  std::string Seal(std::string_view text) const;
  bool HasSealed(std::string_view text, std::string_view seal) const;

  const std::string& certificate() const { return certificate_pem_; }
  std::string key() const;

 private:
  std::string CertifyKey(const Holder& holder, EVP_PKEY* key, const std::vector<std::string>& hosts,
                         Micros lifetime, Micros now, std::string_view remark = "") const;

  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
  std::string certificate_pem_;
};

}  // namespace ripplemap
