#include "engine/catalog/timeline.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include "engine/catalog/lease_index.h"

namespace ripplemap {
namespace {

template <typename Entries>
void AddRetired(const Entries& newest, Entries& earlier) {
  for (int id = earlier.size(); id < newest.size(); ++id) {
    auto& entry = *earlier.Add();
    entry.set_name(newest[id].name());
    entry.set_retired(true);
  }
}

}  // namespace

CatalogTimeline::CatalogTimeline(std::vector<pb::Catalog> catalogs, Micros now) {
  const Micros lost_until = google::protobuf::util::TimeUtil::TimestampToMicroseconds(
      std::max(catalogs.front().applied(), catalogs.back().recovered()));
  if (lost_until > 0) first_known_ = SpanOf(std::min(lost_until, now)) + 1;
  for (pb::Catalog& data : catalogs) {
    AddRetired(catalogs.back().hosts(), *data.mutable_hosts());
    AddRetired(catalogs.back().services(), *data.mutable_services());
  }
  for (pb::Catalog& data : catalogs) {
    const Micros applied = google::protobuf::util::TimeUtil::TimestampToMicroseconds(data.applied());
    auto catalog = std::make_shared<const Catalog>(std::move(data));
    if (by_first_span_.empty()) {
      // The catalogs before it are gone, but a call from a host that they had is still no outsider's.
      const SpanId first = std::max<SpanId>(SpanOf(std::min(applied, now)), 0);
      const bool has_retired = std::ranges::any_of(catalog->data().hosts(), &pb::Catalog::Host::retired);
      if (has_retired) by_first_span_[0] = std::make_shared<const Catalog>(catalog->WithRetiredHosts());
      by_first_span_[has_retired ? first : 0] = std::move(catalog);
      continue;
    }
    const SpanId changed =
        std::max(SpanOf(std::min(applied, now)), std::max<SpanId>(by_first_span_.rbegin()->first - 1, 0));
    auto between = std::make_shared<const Catalog>(At(changed)->WithoutDisputed(*catalog));
    by_first_span_[changed] = std::move(between);
    by_first_span_[changed + 1] = std::move(catalog);
  }
}

CatalogTimeline CatalogTimeline::WithLeasesOf(std::shared_ptr<const Catalog> placed) const {
  CatalogTimeline copy = *this;
  copy.by_first_span_.rbegin()->second = std::move(placed);
  return copy;
}

SpanId CatalogTimeline::LastNamed() const {
  Micros until = LeaseTerm::kOpen;
  if (newest()->leases()) {
    for (const auto& [name, source] : newest()->leases()->sources) {
      if (source.doubt().empty()) until = std::min(until, source.vouched_until_us());
    }
  }
  return SpanOf(until) - 1;
}

std::shared_ptr<const Catalog> CatalogTimeline::At(SpanId span, HostId host) const {
  const auto found = std::find_if(
      std::prev(by_first_span_.upper_bound(std::max<SpanId>(span, 0))), by_first_span_.end(),
      [&](const auto& period) { return host == kNoHost || !period.second->host(host).retired(); });
  const std::shared_ptr<const Catalog>& listed = found == by_first_span_.end() ? newest() : found->second;
  if (!newest()->leases()) return listed;
  return std::make_shared<const Catalog>(
      listed->WithLeases(newest()->leases()).During(SpanStart(span), SpanStart(span + 1)));
}

}  // namespace ripplemap
