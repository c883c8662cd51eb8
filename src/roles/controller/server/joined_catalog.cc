#include "roles/controller/server/joined_catalog.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <google/protobuf/util/message_differencer.h>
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
    if (entry.retired() == retired && entry.source().empty()) names.insert(entry.name());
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
      if (entry.retired() || !entry.source().empty() || taken.contains(entry.name()) ||
          except.contains(entry.name()))
        continue;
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

// A source tells of its services again, but a host that has joined since is known only to the catalog.
void AddSourcesHosts(const pb::Catalog& saved, const pb::Catalog& present, pb::Catalog& catalog) {
  absl::flat_hash_set<std::string> known;
  for (const pb::Catalog::Host& host : catalog.hosts()) known.insert(host.name());
  google::protobuf::RepeatedPtrField<pb::Catalog::Host> offered;
  for (const pb::Catalog::Host& host : present.hosts()) {
    if (!host.source().empty() && !known.contains(host.name())) *offered.Add() = host;
  }
  if (offered.empty()) return;
  AddThoseThatFit(offered, *catalog.mutable_hosts(), catalog);
  catalog = NextVersion(saved, std::move(catalog));
}

// Otherwise a host that has joined again would have only its revoked key, and any token could take its name.
void TakeLaterKeys(const pb::Catalog& saved, const pb::Catalog& present, pb::Catalog& catalog) {
  absl::flat_hash_map<std::string, pb::Catalog::Host> joined;
  for (const pb::Catalog::Host& host : present.hosts()) joined[host.name()] = host;
  bool changed = false;
  for (pb::Catalog::Host& host : *catalog.mutable_hosts()) {
    const pb::Catalog::Host& other = joined[host.name()];
    if (other.certified_us() <= host.certified_us()) continue;
    host.set_key(other.key());
    host.set_certified_us(other.certified_us());
    changed = true;
  }
  if (changed) catalog = NextVersion(saved, std::move(catalog));
}

// Drops the entries that a new cluster only began with, where the saved ones differ. One that both have
// changed stays, and is named.
template <typename Entry>
void DropLeftovers(const google::protobuf::RepeatedPtrField<Entry>& first,
                   const google::protobuf::RepeatedPtrField<Entry>& saved,
                   google::protobuf::RepeatedPtrField<Entry>& present, JoinedCatalog& joined) {
  using google::protobuf::util::MessageDifferencer;
  absl::flat_hash_map<std::string, Entry> began;
  absl::flat_hash_map<std::string, Entry> kept;
  for (const Entry& entry : first) began[entry.name()] = entry;
  for (const Entry& entry : saved) {
    if (!entry.retired()) kept[entry.name()] = entry;
  }
  const auto is_leftover = [&](const Entry& entry) {
    const auto other = kept.find(entry.name());
    if (other == kept.end() || entry.retired() || MessageDifferencer::Equals(entry, other->second))
      return false;
    if (MessageDifferencer::Equals(entry, began[entry.name()])) return true;
    if (!MessageDifferencer::Equals(other->second, began[entry.name()]))
      joined.left_out.push_back("the backup's " + entry.name());
    return false;
  };
  present.erase(std::remove_if(present.begin(), present.end(), is_leftover), present.end());
}

}  // namespace

// A catalog that a cluster was only founded with has no time of applying, and so never counts as the later.
JoinedCatalog JoinCatalogs(const pb::Catalog& saved, const pb::Catalog& present,
                           const std::optional<pb::Catalog>& first) {
  const bool present_is_later = present.applied() > saved.applied();
  pb::Catalog later = present_is_later ? present : saved;
  const pb::Catalog& earlier = present_is_later ? saved : present;
  JoinedCatalog joined;
  if (first && present_is_later) {
    DropLeftovers(first->hosts(), saved.hosts(), *later.mutable_hosts(), joined);
    DropLeftovers(first->services(), saved.services(), *later.mutable_services(), joined);
  }
  *joined.catalog.mutable_never() = (later.never().empty() ? earlier : later).never();
  *joined.catalog.mutable_adopt() = (later.adopt().empty() ? earlier : later).adopt();
  JoinEntries(earlier.hosts(), later.hosts(), *joined.catalog.mutable_hosts(), joined);
  JoinEntries(earlier.services(), later.services(), *joined.catalog.mutable_services(), joined);
  *joined.catalog.mutable_outside() = (later.outside().empty() ? earlier : later).outside();
  joined.catalog = MergeCatalog(saved, joined.catalog);
  AddSourcesHosts(saved, present, joined.catalog);
  TakeLaterKeys(saved, present, joined.catalog);
  if (later.has_applied()) *joined.catalog.mutable_applied() = later.applied();
  if (present.recovered() > saved.recovered()) *joined.catalog.mutable_recovered() = present.recovered();
  return joined;
}

}  // namespace ripplemap::controller
