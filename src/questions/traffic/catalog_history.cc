#include "questions/traffic/catalog_history.h"

#include <google/protobuf/util/time_util.h>

#include "engine/catalog/version.h"
#include "questions/traffic/lease_history.h"

namespace ripplemap::traffic {
namespace {

Micros MicrosOf(const google::protobuf::Timestamp& time) {
  return google::protobuf::util::TimeUtil::TimestampToMicroseconds(time);
}

}  // namespace

CatalogHistory::CatalogHistory(pb::Catalog catalog) {
  periods_.emplace(0, Period{Catalog(std::move(catalog))});
}

CatalogHistory::CatalogHistory(Control& control, Micros from) {
  pb::Catalog catalog = control.GetCatalog();
  const std::optional<pb::Leases> leases =
      std::ranges::any_of(catalog.services(), &pb::Catalog::Service::leased) ? LeasesSince(control, from)
                                                                             : std::nullopt;
  for (Micros until = INT64_MAX;;) {
    const Micros applied = MicrosOf(catalog.applied());
    const uint32_t version = catalog.version();
    const uint32_t applied_as = VersionWhenApplied(catalog);
    if (leases) *catalog.mutable_leases() = *leases;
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
