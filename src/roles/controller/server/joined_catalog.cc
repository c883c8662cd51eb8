#include "roles/controller/server/joined_catalog.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <google/protobuf/util/message_differencer.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <set>

#include "engine/catalog/instances.h"
#include "plumbing/base/error.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/server/joined_rules.h"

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

// A limit may rest on those of either.
void JoinInstances(const pb::Catalog& saved, const pb::Catalog& present, pb::Catalog& catalog) {
  const InstanceTable before = InstancesIn(catalog);
  AddInstances(present, catalog);
  if (InstancesIn(catalog) != before) catalog = NextVersion(saved, std::move(catalog));
}

// Without what the cluster writes there by itself.
pb::Catalog::Host AsOrdered(pb::Catalog::Host host) {
  host.clear_key();
  host.clear_certified_us();
  host.clear_silent_since_us();
  host.clear_holder_version();
  return host;
}

pb::Catalog::Service AsOrdered(pb::Catalog::Service service) {
  service.clear_instances();
  return service;
}

// Drops the later catalog's entries that nobody has changed since the first, where the earlier one's differ.
// One that both have changed stays, and is named.
template <typename Entry>
void DropLeftovers(const google::protobuf::RepeatedPtrField<Entry>& first,
                   const google::protobuf::RepeatedPtrField<Entry>& earlier,
                   google::protobuf::RepeatedPtrField<Entry>& later, const Overrule& overrule) {
  using google::protobuf::util::MessageDifferencer;
  absl::flat_hash_map<std::string, Entry> began;
  absl::flat_hash_map<std::string, Entry> kept;
  for (const Entry& entry : first) began[entry.name()] = AsOrdered(entry);
  for (const Entry& entry : earlier) kept[entry.name()] = AsOrdered(entry);
  const auto is_leftover = [&](const Entry& whole) {
    const Entry entry = AsOrdered(whole);
    const auto other = kept.find(entry.name());
    if (other == kept.end() || !entry.source().empty() || !other->second.source().empty() ||
        MessageDifferencer::Equals(entry, other->second))
      return false;
    if (MessageDifferencer::Equals(entry, began[entry.name()])) return true;
    if (!entry.retired() && !other->second.retired() &&
        !MessageDifferencer::Equals(other->second, began[entry.name()]))
      overrule(entry.name(), /*of_later=*/false);
    return false;
  };
  later.erase(std::remove_if(later.begin(), later.end(), is_leftover), later.end());
}

}  // namespace

// Adoptions set the time of applying too, so it settles only what operators have changed in both.
JoinedCatalog JoinCatalogs(const pb::Catalog& saved, const pb::Catalog& present,
                           const std::optional<pb::Catalog>& first) {
  const bool present_is_later = present.applied() > saved.applied();
  pb::Catalog later = present_is_later ? present : saved;
  const pb::Catalog& earlier = present_is_later ? saved : present;
  JoinedCatalog joined;
  const Overrule overrule = [&](const std::string& what, bool of_later) {
    joined.left_out.push_back((present_is_later != of_later ? "the backup's " : "the cluster's ") + what);
  };
  if (first) {
    DropLeftovers(first->hosts(), earlier.hosts(), *later.mutable_hosts(), overrule);
    DropLeftovers(first->services(), earlier.services(), *later.mutable_services(), overrule);
  }
  JoinRules({.first = first ? *first : earlier, .earlier = earlier, .later = later}, overrule,
            joined.catalog);
  auto outside = std::exchange(*joined.catalog.mutable_outside(), {});
  JoinEntries(earlier.hosts(), later.hosts(), *joined.catalog.mutable_hosts(), joined);
  JoinEntries(earlier.services(), later.services(), *joined.catalog.mutable_services(), joined);
  AddThoseThatFit(outside, *joined.catalog.mutable_outside(), joined.catalog);
  for (const pb::Catalog::Outside& server : outside) {
    if (std::ranges::count(joined.catalog.outside(), server.name(), &pb::Catalog::Outside::name) == 0)
      joined.left_out.push_back(server.name());
  }
  joined.catalog = MergeCatalog(saved, joined.catalog);
  AddSourcesHosts(saved, present, joined.catalog);
  TakeLaterKeys(saved, present, joined.catalog);
  JoinInstances(saved, present, joined.catalog);
  if (later.has_applied()) *joined.catalog.mutable_applied() = later.applied();
  if (present.recovered() > saved.recovered()) *joined.catalog.mutable_recovered() = present.recovered();
  return joined;
}

}  // namespace ripplemap::controller
