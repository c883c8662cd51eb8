#include "plumbing/pki/authority.h"

#include <openssl/hmac.h>

#include "plumbing/base/address.h"
#include "plumbing/base/clock.h"
#include "plumbing/pki/openssl.h"

namespace ripplemap {
namespace {
using openssl::Check;
using openssl::Own;
using openssl::ParseCertificate;

constexpr int kSerialBits = 127;

// A raw UTF8String, since OpenSSL's checked forms stop at 64 characters and host names don't.
void AddToSubject(X509* certificate, int field, std::string_view value) {
  Check(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, V_ASN1_UTF8STRING,
                                   reinterpret_cast<const unsigned char*>(value.data()),
                                   static_cast<int>(value.size()), -1, 0),
        value);
}

void AddExtension(X509* certificate, X509* issuer, int id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto extension =
      Own(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free, value);
  Check(X509_add_ext(certificate, extension.get(), -1), value);
}

std::shared_ptr<X509> NewCertificate(EVP_PKEY* key, std::string_view name) {
  auto certificate = Own(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  Check(X509_set_pubkey(certificate.get(), key), "can't set the key");
  AddToSubject(certificate.get(), NID_commonName, name);
  AddExtension(certificate.get(), certificate.get(), NID_subject_key_identifier, "hash");
  return certificate;
}

void NameIssuer(X509* certificate, X509* issuer) {
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  AddExtension(certificate, issuer, NID_authority_key_identifier, "keyid");
}

// Gives it a serial number and its dates too.
std::string Sign(X509* certificate, EVP_PKEY* issuer_key, Micros lifetime, Micros now) {
  const auto serial = Own(BN_new(), BN_free);
  Check(BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY), "no randomness");
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate));
  ASN1_TIME_set(X509_getm_notBefore(certificate), (now - openssl::kBackdating) / kSecond);
  ASN1_TIME_set(X509_getm_notAfter(certificate), (now + lifetime) / kSecond);
  Check(X509_sign(certificate, issuer_key, EVP_sha256()), "can't sign");
  return openssl::ToPem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

bool Serves(Role role) { return role != Role::kAgent && role != Role::kReader && role != Role::kOperator; }

std::string AlternativeNames(const Identity& identity, const std::vector<std::string>& hosts) {
  std::string names = "DNS:" + identity.ServerName();
  for (const std::string& host : hosts) names += (Address::Parse(host) ? ",IP:" : ",DNS:") + host;
  return names;
}

}  // namespace

Authority::Authority(const std::string& name, Micros lifetime)
    : key_(openssl::GenerateKey()), certificate_(NewCertificate(key_.get(), name)) {
  X509* own = certificate_.get();
  AddExtension(own, own, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  AddExtension(own, own, NID_key_usage, "critical,keyCertSign");
  NameIssuer(own, own);
  certificate_pem_ = Sign(own, key_.get(), lifetime, SystemClock().Now());
}

Authority::Authority(const std::string& certificate, const std::string& key)
    : key_(openssl::ParseKey(key)),
      certificate_(ParseCertificate(certificate)),
      certificate_pem_(certificate) {
  Check(X509_check_private_key(certificate_.get(), key_.get()), "the key is not the certificate's");
}

std::string Authority::CertifyKey(const Holder& holder, EVP_PKEY* key, const std::vector<std::string>& hosts,
                                  Micros lifetime, Micros now, std::string_view remark) const {
  const Identity& identity = holder.identity;
  const auto certificate = NewCertificate(key, identity.name);
  const auto add = [&](int id, const std::string& value) {
    AddExtension(certificate.get(), certificate_.get(), id, value);
  };
  AddToSubject(certificate.get(), NID_organizationalUnitName, RoleName(identity.role));
  AddToSubject(certificate.get(), openssl::kSinceField, std::to_string(holder.since));
  if (!remark.empty()) AddToSubject(certificate.get(), openssl::kRemarkField, remark);
  add(NID_basic_constraints, "critical,CA:FALSE");
  add(NID_key_usage, "critical,digitalSignature");
  add(NID_ext_key_usage, Serves(identity.role) ? "clientAuth,serverAuth" : "clientAuth");
  if (Serves(identity.role)) add(NID_subject_alt_name, AlternativeNames(identity, hosts));
  NameIssuer(certificate.get(), certificate_.get());
  return Sign(certificate.get(), key_.get(), lifetime, now);
}

Credentials Authority::Issue(const Identity& identity, const std::vector<std::string>& hosts, Micros lifetime,
                             Micros after) const {
  const auto key = openssl::GenerateKey();
  const Micros now = SystemClock().Now();
  return {.authority = certificate_pem_,
          .certificate = CertifyKey({identity, std::max(now, after + 1)}, key.get(), hosts, lifetime, now),
          .key = openssl::KeyPem(key.get())};
}

std::string Authority::Certify(const Holder& holder, std::string_view key_request, Micros lifetime,
                               Micros now, std::string_view remark) const {
  const auto request =
      Own(PEM_read_bio_X509_REQ(openssl::Reader(key_request).get(), nullptr, openssl::NoPassword, nullptr),
          X509_REQ_free, "not a PEM certificate request");
  EVP_PKEY* key = Check(X509_REQ_get0_pubkey(request.get()), "the request has no key");
  Check(EVP_PKEY_parameters_eq(key, key_.get()) == 1, "the request's key is not on P-256");
  Check(X509_REQ_verify(request.get(), key) == 1, "the request is not signed by its key");
  return CertifyKey(holder, key, {}, lifetime, now, remark);
}

bool Authority::HasSigned(std::string_view certificate) const {
  return IsSignedBy(certificate, certificate_pem_);
}

std::string Authority::Renew(std::string_view certificate, Micros now) const {
  if (!HasSigned(certificate)) throw Error("the certificate is another authority's");
  const auto renewed = ParseCertificate(certificate);
  const std::optional<Holder> holder = HolderOf(certificate);
  if (holder && openssl::SubjectField(*renewed, openssl::kSinceField).empty())
    AddToSubject(renewed.get(), openssl::kSinceField, std::to_string(holder->since));
  return Sign(renewed.get(), key_.get(), holder ? ValidityOf(certificate).lifetime() : kCertificateLifetime,
              now);
}

std::string Authority::Seal(std::string_view text) const {
  const std::string secret = key();
  std::string seal(SHA256_DIGEST_LENGTH, '\0');
  Check(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
             reinterpret_cast<const unsigned char*>(text.data()), text.size(),
             reinterpret_cast<unsigned char*>(seal.data()), nullptr),
        "can't seal");
  return seal;
}

bool Authority::HasSealed(std::string_view text, std::string_view seal) const {
  const std::string own = Seal(text);
  return own.size() == seal.size() && CRYPTO_memcmp(own.data(), seal.data(), own.size()) == 0;
}

std::string Authority::key() const { return openssl::KeyPem(key_.get()); }

}  // namespace ripplemap
