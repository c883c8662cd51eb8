#include "roles/controller/server/recovered_settings.h"

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>

#include "engine/mapper/mapper.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/registry/forks.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {
namespace {

template <typename Entries>
void AddUnknown(const Entries& others, Entries& entries) {
  absl::flat_hash_set<std::string> names;
  for (const auto& entry : entries) names.insert(entry.name());
  for (const auto& entry : others) {
    if (!entry.retired() && !names.contains(entry.name())) *entries.Add() = entry;
  }
}

// A catalog that a cluster was only founded with has no time of applying, and so never counts as the later.
pb::Catalog JoinCatalogs(const pb::Catalog& saved, const pb::Catalog& present) {
  const bool present_is_later = present.applied() > saved.applied();
  const pb::Catalog& later = present_is_later ? present : saved;
  const pb::Catalog& earlier = present_is_later ? saved : present;
  pb::Catalog joined = later;
  AddUnknown(earlier.hosts(), *joined.mutable_hosts());
  AddUnknown(earlier.services(), *joined.mutable_services());
  try {
    joined = MergeCatalog(saved, joined);
  } catch (const Error&) {
    joined = MergeCatalog(saved, later);  // it has given their addresses or ports to others
  }
  if (later.has_applied()) *joined.mutable_applied() = later.applied();
  return joined;
}

void Tighten(const pb::StoredSettings& present, pb::Settings& settings) {
  TightenPolicy(present.settings().policy(), *settings.mutable_policy());
  const double rate = present.settings().false_rate();
  const bool chosen = present.false_rate_chosen() || (rate > 0 && rate != MapperOptions().false_rate);
  if (chosen) settings.set_false_rate(std::min(settings.false_rate(), rate));
}

}  // namespace

bool RecoverSettings(const pb::StoredSettings& present, Archive& archive, pb::Catalog saved, Draft& draft) {
  pb::StoredSettings& stored = *draft.head.mutable_settings();
  const bool same_cluster = present.has_settings() && present.origin() == stored.origin();
  const bool later = !Includes(stored, present);
  const uint64_t revision =
      std::max({stored.settings().revision(), present.settings().revision(), draft.head.term()});
  if (!same_cluster) Tighten(present, *stored.mutable_settings());
  if (!same_cluster && present.false_rate_chosen()) stored.set_false_rate_chosen(true);
  if (same_cluster) stored = Join(stored, present);
  const pb::Ancestry before_restore = AncestryOf(same_cluster ? stored : present);
  stored.set_origin(present.has_settings() ? present.origin() : DrawLineage());
  stored.mutable_settings()->set_revision(revision);

  bool whole = true;
  try {
    if (present.has_settings()) {
      const pb::Catalog before = saved;
      saved = JoinCatalogs(before, ReadCatalog(archive, present.catalog()));
      if (!same_cluster) CarryBudgets(before, saved, *stored.mutable_settings()->mutable_policy());
    }
  } catch (const BlobLost&) {
    whole = same_cluster && !later;
  }
  // Budgets go by name, and an older catalog may have other names for the ports that they are to spare.
  pb::Policy& policy = *stored.mutable_settings()->mutable_policy();
  if (!whole && !policy.budget_ppm().empty()) policy.set_paused(true);
  saved.set_version(std::max(saved.version(), present.settings().catalog_version() + 1));
  draft.blobs.push_back(SetCatalog(saved, stored));
  Sign(before_restore, DrawAuthor(), stored);
  stored.clear_earlier_catalogs();  // they may have other IDs
  return whole;
}

}  // namespace ripplemap::controller
