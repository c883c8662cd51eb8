#include "plumbing/pki/revocations.h"

#include <algorithm>
#include <map>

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
    through = std::max(through, revocation.through_us());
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

Revocations& KnownRevocations() {
  static auto& known = *new Revocations;
  return known;
}

}  // namespace ripplemap
