#include "questions/traffic/lease_history.h"

#include <google/protobuf/util/time_util.h>
#include "engine/catalog/lease_book.h"

namespace ripplemap::traffic {
namespace {

// A lease's end is in a version by then.
constexpr Micros kTimeToPublish = kMinute;

// What the later list lacks had ended by `ended`.
template <typename Entries>
void AddEnded(const Entries& earlier, Micros ended, Entries& later) {
  absl::flat_hash_set<std::string> known;
  for (const auto& entry : later) known.insert(LeaseBook::KeyOf(entry));
  for (const auto& entry : earlier) {
    if (!known.contains(LeaseBook::KeyOf(entry)))
      (*later.Add() = entry).set_end_us(entry.end_us() == 0 ? ended : entry.end_us());
  }
}

void AddEarlier(const pb::Leases& earlier, pb::Leases& leases) {
  AddEnded(earlier.workloads(), leases.kept_from_us(), *leases.mutable_workloads());
  AddEnded(earlier.instances(), leases.kept_from_us(), *leases.mutable_instances());
  for (pb::SourceState& source : *leases.mutable_sources()) {
    const auto then = std::ranges::find(earlier.sources(), source.name(), &pb::SourceState::name);
    if (then != earlier.sources().end()) source.mutable_gaps()->MergeFrom(then->gaps());
  }
  leases.set_kept_from_us(earlier.kept_from_us());
}

}  // namespace

std::shared_ptr<const pb::Map> NewestMapBefore(Control& control, Micros instant) {
  using google::protobuf::util::TimeUtil;
  for (uint32_t before = kNewestVersion;;) {
    const pb::VersionList list = control.ListVersions(before, kMaxVersionsListed);
    if (list.versions().empty()) return nullptr;
    for (const pb::VersionSummary& summary : list.versions()) {
      if (summary.has_replaced() && TimeUtil::TimestampToMicroseconds(summary.replaced()) < instant)
        return nullptr;
      if (TimeUtil::TimestampToMicroseconds(summary.published()) < instant)
        return control.GetMap(summary.version());
      before = summary.version();
    }
  }
}

std::optional<pb::Leases> LeasesSince(Control& control, Micros from) {
  std::shared_ptr<const pb::Map> map = NewestMapBefore(control, LeaseTerm::kOpen);
  if (map == nullptr || !map->catalog().has_leases()) return std::nullopt;
  pb::Leases leases = map->catalog().leases();
  while (leases.kept_from_us() > from) {
    map = NewestMapBefore(control, leases.kept_from_us() + kTimeToPublish);
    if (map == nullptr || map->catalog().leases().kept_from_us() >= leases.kept_from_us()) break;
    AddEarlier(map->catalog().leases(), leases);
  }
  return leases;
}

}  // namespace ripplemap::traffic
