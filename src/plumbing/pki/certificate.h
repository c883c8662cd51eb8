// Reads certificates, and makes keys. All are in PEM, and what isn't throws Error.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"

namespace ripplemap {

// Whom a certificate names, or nothing if it is not one of ours. Neither checks the signature.
std::optional<Identity> IdentityIn(std::string_view certificate);
std::optional<Holder> HolderOf(std::string_view certificate);
// What Authority::Certify was told of the holder, or "".
std::string RemarkIn(std::string_view certificate);

inline constexpr Micros kLongestNotice = 60 * kDay;

struct Validity {
  Micros issued = 0;
  Micros expires = 0;  // the last instant at which it is valid

  Micros lifetime() const { return expires - issued; }
  // The first instant at which it is valid.
  Micros begins() const;
  // From then on its node asks the controllers to renew it.
  Micros half_spent() const { return issued + lifetime() / 2; }
  // From then on its node warns, and `init` replaces it.
  Micros nearly_spent() const;
};
Validity ValidityOf(std::string_view certificate);

// The SHA-256 of its public key.
std::string KeyDigest(std::string_view certificate);

// Only the first of the text's certificates. TLS would trust them all.
std::string FirstCertificate(std::string_view text);

// Whether the key in the certificate `authority` has signed it, whatever their dates.
bool IsSignedBy(std::string_view certificate, std::string_view authority);

std::string SignText(std::string_view text, std::string_view key);
bool IsSignatureOf(std::string_view signature, std::string_view text, std::string_view certificate);

// Whether `later` has the other's key, subject and signing key, and lasts longer.
bool IsRenewalOf(std::string_view later, std::string_view certificate);

// Throws Error unless the key fits the certificate, which the authority signed and which is valid now.
void CheckCredentials(const Credentials& credentials);

// A private P-256 key.
std::string NewKey();
// A PKCS #10 request, which has the key's public half, and shows that its maker has the other.
std::string KeyRequest(std::string_view key);

}  // namespace ripplemap
