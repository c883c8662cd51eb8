#include "roles/controller/server/catalog_base.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>

#include "roles/controller/archive/precedence.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/server/joined_rules.h"

namespace ripplemap::controller {
namespace {

// Nothing repairs earlier catalogs.
std::optional<pb::Catalog> ReadIfKept(Archive& archive, const std::string& id) try {
  return id.empty() ? std::nullopt : std::optional(ReadCatalog(archive, id));
} catch (const BlobLost&) {
  return std::nullopt;
}

// The newest of the last few that both have had, or "".
std::string LastSharedCatalog(const pb::StoredSettings& saved, const pb::StoredSettings& present) {
  std::vector<std::string> ids = {present.catalog()};
  ids.insert(ids.end(), present.earlier_catalogs().rbegin(), present.earlier_catalogs().rend());
  const auto shared = std::ranges::find_if(ids, [&](const std::string& id) {
    return id == saved.catalog() || std::ranges::count(saved.earlier_catalogs(), id) > 0;
  });
  return shared == ids.end() ? "" : *shared;
}

// The one that the cluster was founded with, if it is among its last few.
std::optional<pb::Catalog> FoundingCatalog(const pb::StoredSettings& settings, Archive& archive) {
  std::optional<pb::Catalog> oldest = ReadIfKept(
      archive, settings.earlier_catalogs().empty() ? settings.catalog() : settings.earlier_catalogs(0));
  return oldest && !oldest->has_applied() ? oldest : std::nullopt;
}

pb::Catalog RulesLatelyHad(const CatalogLine& line, Archive& archive) {
  pb::Catalog all;
  AddRules(line.catalog, all);
  for (const std::string& id : line.settings.earlier_catalogs())
    AddRules(ReadIfKept(archive, id).value_or(pb::Catalog()), all);
  return all;
}

// Whether the settings' own order shows that one catalog comes from the other. It doesn't for a catalog that
// stands in for a lost one.
bool AreInOneLine(const CatalogLine& saved, const CatalogLine& present) {
  return saved.settings.origin() == present.settings.origin() &&
         (Includes(saved.settings, present.settings) ||
          (Includes(present.settings, saved.settings) &&
           present.catalog.recovered() <= saved.catalog.recovered()));
}

}  // namespace

CatalogBase FindBase(const CatalogLine& saved, const CatalogLine& present, const pb::Catalog& founding,
                     Archive& archive) {
  const Descent ours = DescentOf(saved.settings, saved.catalog);
  const Descent theirs = DescentOf(present.settings, present.catalog);
  if (Succeeds(ours, theirs)) return {.first = present.catalog, .descent = ours};
  if (Succeeds(theirs, ours)) return {.first = saved.catalog, .descent = theirs};
  if (AreInOneLine(saved, present))
    return {.descent = Includes(saved.settings, present.settings) ? ours : theirs};

  CatalogBase base = {.parted = true, .descent = ours};
  AddOrders(theirs, base.descent);
  const pb::Catalog first_of_present =
      FoundingCatalog(present.settings, archive).value_or(MergeCatalog({}, founding));
  if (const std::optional<pb::StoredSettings::Order> shared = LastSharedOrder(ours, theirs)) {
    base.first = ReadIfKept(archive, shared->catalog());
    // One with the same rules will do in its place.
    for (const std::optional<pb::Catalog>& other :
         {ReadIfKept(archive, LastSharedCatalog(saved.settings, present.settings)),
          std::optional(first_of_present)}) {
      if (!base.first && other && HasRulesOf(*shared, *other)) base.first = other;
    }
    for (const pb::Catalog* either : {&saved.catalog, &present.catalog}) {
      if (!base.first && HasRulesOf(*shared, *either)) AddRules(*either, base.first.emplace());
    }
  } else if (saved.settings.origin() != present.settings.origin()) {
    base.first = first_of_present;
    base.guessed = !HadRules(ours, first_of_present);
    if (base.guessed) KeepKnownRules(RulesLatelyHad(saved, archive), *base.first);
  }
  if (base.first) return base;
  base.guessed = true;
  base.first.emplace().mutable_declared()->MergeFrom(saved.catalog.declared());
  base.first->mutable_declared()->MergeFrom(present.catalog.declared());
  return base;
}

}  // namespace ripplemap::controller
