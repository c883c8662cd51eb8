// A certificate or a request for one, which is put in PEM, and a notice of revocations.
#include <absl/strings/escaping.h>

#include "plumbing/base/fuzzing.h"
#include "plumbing/pki/authority.h"
#include "plumbing/pki/notices.h"

void ripplemap::Fuzz(std::string_view input) {
  static const Authority kAuthority;
  const auto pem = [&](const char* kind) {
    const std::vector<std::string> lines =
        absl::StrSplit(absl::Base64Escape(std::string(input)), absl::ByLength(64));
    return fmt::format("-----BEGIN {0}-----\n{1}\n-----END {0}-----\n", kind, fmt::join(lines, "\n"));
  };
  const std::string certificate = pem("CERTIFICATE");
  MayRefuse([&] { HolderOf(certificate); });
  MayRefuse([&] { ValidityOf(certificate).nearly_spent(); });
  MayRefuse([&] { KeyDigest(FirstCertificate(certificate)); });
  MayRefuse([&] { IsRenewalOf(certificate, certificate); });
  MayRefuse([&] { IsSignatureOf("signature", "text", certificate); });
  MayRefuse([&] { IsSignedBy(kAuthority.certificate(), certificate); });
  MayRefuse([&] { kAuthority.Renew(certificate); });
  MayRefuse([&] { kAuthority.Certify({{Role::kAgent, "a"}, 1}, pem("CERTIFICATE REQUEST"), kDay); });
  Revocations revoked;
  if (pb::Notice notice; notice.ParseFromString(std::string(input)))
    Notices(revoked).Take(notice, kAuthority.certificate());
}
