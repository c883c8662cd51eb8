#include "plumbing/pki/authority.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <ctime>

#include "plumbing/base/address.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr int kBackdatedDays = 1;  // for hosts whose clocks are behind
constexpr int kSerialBits = 127;

template <typename Result>
Result Check(Result result, std::string_view what) {
  if (result) return result;
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  throw Error("{}: {}", what, reason != nullptr ? reason : "refused by OpenSSL");
}

template <typename T, typename Free>
std::shared_ptr<T> Own(T* object, Free free, std::string_view what = "out of memory") {
  return {Check(object, what), free};
}

std::shared_ptr<BIO> Reader(std::string_view text) {
  return Own(BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())), BIO_free);
}

std::shared_ptr<X509> ParseCertificate(std::string_view pem) {
  return Own(PEM_read_bio_X509(Reader(pem).get(), nullptr, nullptr, nullptr), X509_free,
             "not a PEM certificate");
}

std::shared_ptr<EVP_PKEY> ParseKey(std::string_view pem) {
  return Own(PEM_read_bio_PrivateKey(Reader(pem).get(), nullptr, nullptr, nullptr), EVP_PKEY_free,
             "not a PEM key");
}

template <typename Write>
std::string ToPem(Write write) {
  const auto buffer = Own(BIO_new(BIO_s_mem()), BIO_free);
  Check(write(buffer.get()), "can't write PEM");
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(buffer.get(), &data);
  return {data, size};
}

std::string CertificatePem(const X509* certificate) {
  return ToPem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

std::string KeyPem(const EVP_PKEY* key) {
  return ToPem(
      [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

std::shared_ptr<EVP_PKEY> NewKey() { return Own(EVP_EC_gen("P-256"), EVP_PKEY_free, "can't make a key"); }

// A raw UTF8String, since OpenSSL's checked forms stop at 64 characters and host names don't.
void AddToSubject(X509* certificate, int field, std::string_view value) {
  Check(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, V_ASN1_UTF8STRING,
                                   reinterpret_cast<const unsigned char*>(value.data()),
                                   static_cast<int>(value.size()), -1, 0),
        value);
}

std::string SubjectField(const X509& certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

void AddExtension(X509* certificate, X509* issuer, int id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto extension =
      Own(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free, value);
  Check(X509_add_ext(certificate, extension.get(), -1), value);
}

std::shared_ptr<X509> NewCertificate(EVP_PKEY* key, std::string_view name, int days) {
  auto certificate = Own(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  const auto serial = Own(BN_new(), BN_free);
  Check(BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY), "no randomness");
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate.get()));
  X509_time_adj_ex(X509_getm_notBefore(certificate.get()), -kBackdatedDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate.get()), days, 0, nullptr);
  Check(X509_set_pubkey(certificate.get(), key), "can't set the key");
  AddToSubject(certificate.get(), NID_commonName, name);
  AddExtension(certificate.get(), certificate.get(), NID_subject_key_identifier, "hash");
  return certificate;
}

void Sign(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  AddExtension(certificate, issuer, NID_authority_key_identifier, "keyid");
  Check(X509_sign(certificate, issuer_key, EVP_sha256()), "can't sign");
}

bool Serves(Role role) { return role != Role::kAgent && role != Role::kReader && role != Role::kOperator; }

std::string AlternativeNames(const Identity& identity, const std::vector<std::string>& hosts) {
  std::string names = "DNS:" + identity.ServerName();
  for (const std::string& host : hosts) names += (Address::Parse(host) ? ",IP:" : ",DNS:") + host;
  return names;
}

}  // namespace

Authority::Authority(const std::string& name, int days) : key_(NewKey()) { SignOwn(name, days); }

void Authority::Renew() { SignOwn(SubjectField(*certificate_, NID_commonName), kCertificateDays); }

void Authority::SignOwn(const std::string& name, int days) {
  certificate_ = NewCertificate(key_.get(), name, days);
  X509* own = certificate_.get();
  AddExtension(own, own, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  AddExtension(own, own, NID_key_usage, "critical,keyCertSign");
  Sign(own, own, key_.get());
  certificate_pem_ = CertificatePem(own);
}

Authority::Authority(const std::string& certificate, const std::string& key)
    : key_(ParseKey(key)), certificate_(ParseCertificate(certificate)), certificate_pem_(certificate) {
  Check(X509_check_private_key(certificate_.get(), key_.get()), "the key is not the certificate's");
}

Credentials Authority::Issue(const Identity& identity, const std::vector<std::string>& hosts,
                             int days) const {
  const auto key = NewKey();
  const auto certificate = NewCertificate(key.get(), identity.name, days);
  const auto add = [&](int id, const std::string& value) {
    AddExtension(certificate.get(), certificate_.get(), id, value);
  };
  AddToSubject(certificate.get(), NID_organizationalUnitName, RoleName(identity.role));
  add(NID_basic_constraints, "critical,CA:FALSE");
  add(NID_key_usage, "critical,digitalSignature");
  add(NID_ext_key_usage, Serves(identity.role) ? "clientAuth,serverAuth" : "clientAuth");
  if (Serves(identity.role)) add(NID_subject_alt_name, AlternativeNames(identity, hosts));
  Sign(certificate.get(), certificate_.get(), key_.get());
  return {.authority = certificate_pem_,
          .certificate = CertificatePem(certificate.get()),
          .key = KeyPem(key.get())};
}

std::string Authority::key() const { return KeyPem(key_.get()); }

std::optional<Identity> IdentityIn(const X509& certificate) {
  const std::optional<Role> role = ParseRole(SubjectField(certificate, NID_organizationalUnitName));
  if (!role) return std::nullopt;
  return Identity{*role, SubjectField(certificate, NID_commonName)};
}

std::optional<Identity> IdentityIn(std::string_view certificate_pem) {
  return IdentityIn(*ParseCertificate(certificate_pem));
}

Micros ExpiryOf(std::string_view certificate_pem) {
  std::tm expiry{};
  Check(ASN1_TIME_to_tm(X509_get0_notAfter(ParseCertificate(certificate_pem).get()), &expiry),
        "the certificate has no expiry");
  return timegm(&expiry) * kSecond;
}

void CheckCredentials(const Credentials& credentials) {
  const auto certificate = ParseCertificate(credentials.certificate);
  Check(X509_check_private_key(certificate.get(), ParseKey(credentials.key).get()),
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

}  // namespace ripplemap
