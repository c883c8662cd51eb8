#include "questions/traffic/catalog_history.h"

#include <google/protobuf/util/time_util.h>

#include "engine/catalog/version.h"

namespace ripplemap::traffic {
namespace {

Micros MicrosOf(const google::protobuf::Timestamp& time) {
  return google::protobuf::util::TimeUtil::TimestampToMicroseconds(time);
}

// Null if there is none.
std::shared_ptr<const pb::Map> NewestMapBefore(Control& control, Micros instant) {
  for (uint32_t before = kNewestVersion;;) {
    const pb::VersionList list = control.ListVersions(before, kMaxVersionsListed);
    if (list.versions().empty()) return nullptr;
    for (const pb::VersionSummary& summary : list.versions()) {
      if (MicrosOf(summary.published()) < instant) return control.GetMap(summary.version());
      before = summary.version();
    }
  }
}

}  // namespace

CatalogHistory::CatalogHistory(pb::Catalog catalog) {
  periods_.emplace(0, Period{Catalog(std::move(catalog))});
}

CatalogHistory::CatalogHistory(Control& control, Micros from) {
  pb::Catalog catalog = control.GetCatalog();
  for (Micros until = INT64_MAX;;) {
    const Micros applied = MicrosOf(catalog.applied());
    const uint32_t version = catalog.version();
    const uint32_t applied_as = VersionWhenApplied(catalog);
    periods_.emplace(applied, Period{Catalog(std::move(catalog)), until});
    const auto map = applied > from ? NewestMapBefore(control, applied) : nullptr;
    if (map == nullptr || map->catalog().version() >= version) return;
    catalog = map->catalog();
    // A catalog that was replaced before any map had it leaves a time without names.
    until = catalog.version() + 1 == applied_as ? applied : MicrosOf(map->published());
  }
}

const Catalog* CatalogHistory::At(Micros instant) const {
  const auto next = periods_.upper_bound(instant);
  if (next == periods_.begin() || instant >= std::prev(next)->second.until) return nullptr;
  return &std::prev(next)->second.catalog;
}

std::vector<const Catalog*> CatalogHistory::After(const Catalog& catalog) const {
  std::vector<const Catalog*> later;
  for (const auto& [start, period] : periods_) {
    later.push_back(&period.catalog);
    if (&period.catalog == &catalog) later.clear();
  }
  return later;
}

}  // namespace ripplemap::traffic
