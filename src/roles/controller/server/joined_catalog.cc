#include "roles/controller/server/joined_catalog.h"

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <set>

#include "plumbing/base/error.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {
namespace {

template <typename Entries>
absl::flat_hash_set<std::string> NamesOf(const Entries& entries, bool retired) {
  absl::flat_hash_set<std::string> names;
  for (const auto& entry : entries) {
    if (entry.retired() == retired) names.insert(entry.name());
  }
  return names;
}

bool IsValid(const pb::Catalog& catalog) try {
  const Catalog checked(catalog);
  return true;
} catch (const Error&) {
  return false;
}

// `entries` are part of `catalog`. Most fit, so they are tried in runs, which shrink at a clash.
template <typename Entries>
void AddThoseThatFit(const Entries& offered, Entries& entries, const pb::Catalog& catalog) {
  for (int next = 0, run = offered.size(); next < offered.size();) {
    run = std::min(run, offered.size() - next);
    entries.Add(offered.begin() + next, offered.begin() + next + run);
    const bool fits = IsValid(catalog);
    if (!fits) entries.DeleteSubrange(entries.size() - run, run);
    if (fits || run == 1) next += run;
    run = fits ? run * 2 : (run + 1) / 2;
  }
}

template <typename Entries>
void JoinEntries(const Entries& earlier, const Entries& later, Entries& entries, JoinedCatalog& joined) {
  std::set<std::string> wanted;
  const auto offer = [&](const Entries& from, const absl::flat_hash_set<std::string>& except) {
    const auto taken = NamesOf(entries, /*retired=*/false);
    Entries offered;
    for (const auto& entry : from) {
      if (entry.retired() || taken.contains(entry.name()) || except.contains(entry.name())) continue;
      wanted.insert(entry.name());
      *offered.Add() = entry;
    }
    AddThoseThatFit(offered, entries, joined.catalog);
  };
  offer(later, NamesOf(earlier, /*retired=*/true));
  offer(earlier, NamesOf(later, /*retired=*/true));
  offer(later, {});
  for (const auto& entry : entries) wanted.erase(entry.name());
  joined.left_out.insert(joined.left_out.end(), wanted.begin(), wanted.end());
}

}  // namespace

// A catalog that a cluster was only founded with has no time of applying, and so never counts as the later.
JoinedCatalog JoinCatalogs(const pb::Catalog& saved, const pb::Catalog& present) {
  const bool present_is_later = present.applied() > saved.applied();
  const pb::Catalog& later = present_is_later ? present : saved;
  const pb::Catalog& earlier = present_is_later ? saved : present;
  JoinedCatalog joined;
  JoinEntries(earlier.hosts(), later.hosts(), *joined.catalog.mutable_hosts(), joined);
  JoinEntries(earlier.services(), later.services(), *joined.catalog.mutable_services(), joined);
  joined.catalog = MergeCatalog(saved, joined.catalog);
  if (later.has_applied()) *joined.catalog.mutable_applied() = later.applied();
  return joined;
}

}  // namespace ripplemap::controller
