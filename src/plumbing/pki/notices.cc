#include "plumbing/pki/notices.h"

#include <openssl/sha.h>

#include "plumbing/base/error.h"
#include "plumbing/pki/certificate.h"

namespace ripplemap {
namespace {

constexpr uint32_t kFormat = 1;

// So that nothing else which the key signs can pass for a notice.
std::string WithPurpose(const std::string& text) { return "ripplemap revocations\n" + text; }

std::string TextOf(const RevocationList& revocations) {
  pb::Notice::Text text;
  text.set_format(kFormat);
  *text.mutable_revocations() = revocations;
  return text.SerializeAsString();
}

}  // namespace

void Notices::SignWith(const Credentials& credentials) {
  const absl::MutexLock lock(&mutex_);
  signer_ = credentials;
  caught_up_with_.reset();
}

bool Notices::Take(const pb::Notice& notice, std::string_view authority) try {
  const std::optional<Holder> signer = HolderOf(notice.signer());
  pb::Notice::Text text;
  if (!signer || signer->identity.role != Role::kController || known_.Covers(*signer) ||
      !IsSignedBy(notice.signer(), authority) ||
      !IsSignatureOf(notice.signature(), WithPurpose(notice.text()), notice.signer()) ||
      !text.ParseFromString(notice.text()) || text.format() != kFormat)
    return false;
  known_.Add(text.revocations());
  const absl::MutexLock lock(&mutex_);
  Hold({notice, *signer, text.revocations()});
  return true;
} catch (const Error&) {
  return false;
}

void Notices::Hold(Held held) {
  Revocations offered;
  offered.Add(held.revocations);
  std::erase_if(held_, [&](const Held& old) {
    return known_.Covers(old.signer) || offered.Lacking(old.revocations).empty();
  });
  Revocations kept;
  for (const Held& old : held_) kept.Add(old.revocations);
  if (!kept.Lacking(held.revocations).empty()) held_.push_back(std::move(held));
  caught_up_with_.reset();
}

void Notices::CatchUp() {
  const uint64_t version = known_.version();
  if (caught_up_with_ == version) return;
  if (signer_) {
    Held own{.signer = HolderOf(signer_->certificate).value_or(Holder()), .revocations = known_.List()};
    own.notice.set_text(TextOf(own.revocations));
    own.notice.set_signer(signer_->certificate);
    own.notice.set_signature(SignText(WithPurpose(own.notice.text()), signer_->key));
    if (!known_.Covers(own.signer)) Hold(std::move(own));
  }
  std::erase_if(held_, [&](const Held& held) { return known_.Covers(held.signer); });
  Revocations all;
  for (const Held& held : held_) all.Add(held.revocations);
  const std::string text = TextOf(all.List());
  digest_.resize(SHA256_DIGEST_LENGTH);
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest_.data()));
  caught_up_with_ = version;
}

NoticeList Notices::List() {
  const absl::MutexLock lock(&mutex_);
  CatchUp();
  NoticeList list;
  for (const Held& held : held_) *list.Add() = held.notice;
  return list;
}

std::string Notices::Digest() {
  const absl::MutexLock lock(&mutex_);
  CatchUp();
  return digest_;
}

Notices& HeldNotices() {
  static auto& held = *new Notices(KnownRevocations());
  return held;
}

}  // namespace ripplemap
