// What this folder's files need of OpenSSL. Failures throw Error.
#pragma once

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>

#include "plumbing/base/error.h"
#include "plumbing/base/time.h"

namespace ripplemap::openssl {

inline constexpr Micros kBackdating = kDay;  // for hosts whose clocks are behind
// The part of a subject that has Holder::since.
inline constexpr int kSinceField = NID_dnQualifier;
// The part that has RemarkIn().
inline constexpr int kRemarkField = NID_description;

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

inline std::shared_ptr<BIO> Reader(std::string_view text) {
  return Own(BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())), BIO_free);
}

// Otherwise a PEM that claims to be encrypted makes OpenSSL ask at the terminal.
inline int NoPassword(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*data*/) { return -1; }

inline std::shared_ptr<X509> ParseCertificate(std::string_view pem) {
  return Own(PEM_read_bio_X509(Reader(pem).get(), nullptr, NoPassword, nullptr), X509_free,
             "not a PEM certificate");
}

inline std::shared_ptr<EVP_PKEY> ParseKey(std::string_view pem) {
  return Own(PEM_read_bio_PrivateKey(Reader(pem).get(), nullptr, NoPassword, nullptr), EVP_PKEY_free,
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

inline std::string KeyPem(const EVP_PKEY* key) {
  return ToPem(
      [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

inline std::shared_ptr<EVP_PKEY> GenerateKey() {
  return Own(EVP_EC_gen("P-256"), EVP_PKEY_free, "can't make a key");
}

inline std::string SubjectField(const X509& certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

}  // namespace ripplemap::openssl
