#include "roles/etcd/checksums.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace ripplemap {
namespace {

constexpr const char* kSuffix = ".xxh3";

std::string HashOf(const std::string& value) {
  return fmt::format("{:016x}", XXH3_64bits(value.data(), value.size()));
}

}  // namespace

Transaction WithChecksums(Transaction transaction) {
  const auto changes = transaction.request().success();
  for (const auto& change : changes)
    transaction.Put(change.request_put().key() + kSuffix, HashOf(change.request_put().value()));
  return transaction;
}

bool TakeChecksums(std::vector<EtcdEntry>& entries) {
  const bool intact = std::ranges::all_of(entries, [&](const EtcdEntry& entry) {
    const auto sum = std::ranges::find(entries, entry.key() + kSuffix, &EtcdEntry::key);
    return sum == entries.end() || sum->mod_revision() != entry.mod_revision() ||
           sum->value() == HashOf(entry.value());
  });
  std::erase_if(entries, [](const EtcdEntry& entry) { return entry.key().ends_with(kSuffix); });
  return intact;
}

}  // namespace ripplemap
