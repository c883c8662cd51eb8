#include "roles/cluster/ended_keys.h"

#include "plumbing/base/file.h"
#include "plumbing/node/removed_keys.h"
#include "plumbing/pki/certificate.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

fs::directory_iterator Entries(const fs::path& folder) {
  return fs::exists(folder) ? fs::directory_iterator(folder) : fs::directory_iterator();
}

RevocationList KeysIn(const fs::path& node) {
  RevocationList keys;
  for (const std::string prefix : kKeyPrefixes) {
    if (const Holder holder = HolderAt(node / (prefix + "certificate.pem")); holder.since != 0)
      *keys.Add() = RevocationOf(holder);
  }
  return keys;
}

}  // namespace

fs::path Discarded(const fs::path& certificate) { return certificate.native() + ".discarded"; }

Holder HolderAt(const fs::path& certificate) try {
  return HolderOf(ReadFile(fs::exists(certificate) ? certificate : Discarded(certificate)))
      .value_or(Holder());
} catch (const Error&) {
  return {};
}

RevocationList EndKeys(const fs::path& cluster, const std::set<std::string>& staying) {
  Revocations ended;
  ended.Add(ReadRemovedKeys(cluster / "authority"));
  const uint64_t saved = ended.version();
  RevocationList in_use;
  for (const fs::path& node : Entries(cluster / "nodes")) {
    if (staying.contains(node.filename())) {
      in_use.MergeFrom(KeysIn(node));
    } else {
      ended.Add(KeysIn(node));
    }
  }
  // Up to 0.6.0 a removal left the keys good, so an operator may have put such a folder back into use.
  for (const fs::path& node : Entries(cluster / "removed")) {
    Revocations set_aside;
    set_aside.Add(KeysIn(node));
    if (set_aside.Lacking(in_use).size() == in_use.size()) ended.Add(set_aside.List());
  }
  if (ended.version() != saved)
    WriteFileDurably(cluster / "authority" / kRemovedKeysName, FormatRemovedKeys(ended.List()));
  return ended.List();
}

}  // namespace ripplemap
