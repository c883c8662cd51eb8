#include "plumbing/pki/certificate.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <ctime>

#include "plumbing/pki/openssl.h"

namespace ripplemap {
namespace {
using openssl::Check;
using openssl::Own;
using openssl::ParseCertificate;
using openssl::SubjectField;

Micros InstantOf(const ASN1_TIME* time) {
  std::tm fields{};
  Check(ASN1_TIME_to_tm(time, &fields), "the certificate has no dates");
  return timegm(&fields) * kSecond;
}

Validity ValidityIn(const X509& certificate) {
  return {.issued = InstantOf(X509_get0_notBefore(&certificate)) + openssl::kBackdating,
          .expires = InstantOf(X509_get0_notAfter(&certificate))};
}

const unsigned char* BytesOf(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::optional<Holder> HolderOf(std::string_view certificate) {
  const auto parsed = ParseCertificate(certificate);
  const std::optional<Role> role = ParseRole(SubjectField(*parsed, NID_organizationalUnitName));
  if (!role) return std::nullopt;
  Holder holder{.identity = {*role, SubjectField(*parsed, NID_commonName)}};
  // Those of 0.3.1 lack the field, and were never renewed.
  if (!absl::SimpleAtoi(SubjectField(*parsed, openssl::kSinceField), &holder.since))
    holder.since = ValidityIn(*parsed).issued;
  return holder;
}

std::optional<Identity> IdentityIn(std::string_view certificate) {
  const std::optional<Holder> holder = HolderOf(certificate);
  return holder ? std::optional(holder->identity) : std::nullopt;
}

std::string RemarkIn(std::string_view certificate) {
  return SubjectField(*ParseCertificate(certificate), openssl::kRemarkField);
}

Micros Validity::begins() const { return issued - openssl::kBackdating; }

Micros Validity::nearly_spent() const { return expires - std::min(kLongestNotice, lifetime() / 4); }

Validity ValidityOf(std::string_view certificate) { return ValidityIn(*ParseCertificate(certificate)); }

std::string KeyDigest(std::string_view certificate) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  Check(X509_pubkey_digest(ParseCertificate(certificate).get(), EVP_sha256(),
                           reinterpret_cast<unsigned char*>(digest.data()), nullptr),
        "the certificate has no key");
  return digest;
}

std::string FirstCertificate(std::string_view text) {
  return openssl::ToPem([&](BIO* out) { return PEM_write_bio_X509(out, ParseCertificate(text).get()); });
}

bool IsSignedBy(std::string_view certificate, std::string_view authority) {
  const bool is_signed = X509_verify(ParseCertificate(certificate).get(),
                                     X509_get0_pubkey(ParseCertificate(authority).get())) == 1;
  ERR_clear_error();
  return is_signed;
}

std::string SignText(std::string_view text, std::string_view key) {
  const auto parsed = openssl::ParseKey(key);
  const auto context = Own(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  size_t size = EVP_PKEY_get_size(parsed.get());
  std::string signature(size, '\0');
  Check(EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, parsed.get()) == 1 &&
            EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                           BytesOf(text), text.size()) == 1,
        "can't sign");
  signature.resize(size);
  return signature;
}

bool IsSignatureOf(std::string_view signature, std::string_view text, std::string_view certificate) {
  const auto parsed = ParseCertificate(certificate);
  const auto context = Own(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool fits =
      EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, X509_get0_pubkey(parsed.get())) ==
          1 &&
      EVP_DigestVerify(context.get(), BytesOf(signature), signature.size(), BytesOf(text), text.size()) == 1;
  ERR_clear_error();
  return fits;
}

bool IsRenewalOf(std::string_view later, std::string_view certificate) {
  const auto signer = [](std::string_view pem) {
    const auto parsed = ParseCertificate(pem);
    const ASN1_OCTET_STRING* id = X509_get0_authority_key_id(parsed.get());
    return id == nullptr ? "" : std::string(id->data, id->data + id->length);
  };
  return KeyDigest(later) == KeyDigest(certificate) && HolderOf(later) == HolderOf(certificate) &&
         signer(later) == signer(certificate) && ValidityOf(later).expires > ValidityOf(certificate).expires;
}

void CheckCredentials(const Credentials& credentials) {
  const auto certificate = ParseCertificate(credentials.certificate);
  Check(X509_check_private_key(certificate.get(), openssl::ParseKey(credentials.key).get()),
        "the key is not the certificate's");
  const auto trusted = Own(X509_STORE_new(), X509_STORE_free);
  X509_STORE_add_cert(trusted.get(), ParseCertificate(credentials.authority).get());
  const auto check = Own(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), trusted.get(), certificate.get(), nullptr);
  if (X509_verify_cert(check.get()) != 1) {
    ERR_clear_error();
    throw Error("the authority does not vouch for the certificate: {}",
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
}

std::string NewKey() { return openssl::KeyPem(openssl::GenerateKey().get()); }

std::string KeyRequest(std::string_view key) {
  const auto parsed = openssl::ParseKey(key);
  const auto request = Own(X509_REQ_new(), X509_REQ_free);
  Check(X509_REQ_set_pubkey(request.get(), parsed.get()), "can't set the key");
  Check(X509_REQ_sign(request.get(), parsed.get(), EVP_sha256()), "can't sign");
  return openssl::ToPem([&](BIO* out) { return PEM_write_bio_X509_REQ(out, request.get()); });
}

}  // namespace ripplemap
