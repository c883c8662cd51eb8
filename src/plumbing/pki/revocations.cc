#include "plumbing/pki/revocations.h"

#include <algorithm>
#include <map>

#include "plumbing/base/clock.h"

namespace ripplemap {

pb::Revocation RevocationOf(const Holder& holder) {
  pb::Revocation revocation;
  revocation.set_role(std::string(RoleName(holder.identity.role)));
  revocation.set_name(holder.identity.name);
  revocation.set_through_us(holder.since);
  return revocation;
}

void JoinRevocations(const RevocationList& others, RevocationList& list) {
  Revocations both;
  both.Add(list);
  both.Add(others);
  list = both.List();
}

void Revocations::Add(const RevocationList& list) {
  const absl::MutexLock lock(&mutex_);
  for (const pb::Revocation& revocation : list) {
    Micros& through = through_[{revocation.role(), revocation.name()}];
    if (revocation.through_us() <= through) continue;
    through = revocation.through_us();
    latest_ = std::max(latest_, through);
    ++version_;
  }
}

Micros Revocations::Through(std::string_view role, const std::string& name) const {
  const absl::ReaderMutexLock lock(&mutex_);
  if (through_.empty()) return 0;
  const auto found = through_.find({std::string(role), name});
  return found == through_.end() ? 0 : found->second;
}

bool Revocations::Covers(const Holder& holder) const {
  return holder.since <= Through(RoleName(holder.identity.role), holder.identity.name);
}

RevocationList Revocations::List() const {
  const absl::ReaderMutexLock lock(&mutex_);
  RevocationList list;
  for (const auto& [name, through] : std::map(through_.begin(), through_.end())) {
    pb::Revocation& revocation = *list.Add();
    revocation.set_role(name.first);
    revocation.set_name(name.second);
    revocation.set_through_us(through);
  }
  return list;
}

RevocationList Revocations::Lacking(const RevocationList& others) const {
  RevocationList lacking;
  for (const pb::Revocation& other : others) {
    if (Through(other.role(), other.name()) < other.through_us()) *lacking.Add() = other;
  }
  return lacking;
}

Micros Revocations::Latest() const {
  const absl::ReaderMutexLock lock(&mutex_);
  return latest_;
}

uint64_t Revocations::version() const {
  const absl::ReaderMutexLock lock(&mutex_);
  return version_;
}

void Revocations::ExpectNews(Micros patience) {
  const absl::MutexLock lock(&mutex_);
  current_ = false;
  news_due_ = SystemClock().Steady() + patience;
}

void Revocations::NoteCurrent() {
  const absl::MutexLock lock(&mutex_);
  current_ = true;
}

void Revocations::AwaitNews() const {
  const absl::ReaderMutexLock lock(&mutex_);
  mutex_.AwaitWithTimeout(absl::Condition(&current_), absl::Microseconds(news_due_ - SystemClock().Steady()));
}

Revocations& KnownRevocations() {
  static auto& known = *new Revocations;
  return known;
}

}  // namespace ripplemap
