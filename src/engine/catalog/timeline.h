#pragma once

#include <map>
#include <memory>
#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// The newest catalog and those just before it, so that a span gets the names of its own time. Each has all of
// the newest one's IDs, with those that came later retired. Immutable.
class CatalogTimeline {
 public:
  // `catalogs` are at least one, oldest first. None counts as applied after `now`. Throws as Catalog does.
  CatalogTimeline(std::vector<pb::Catalog> catalogs, Micros now);

  // A copy that names by the leases of `placed` too, which is of the newest version.
  CatalogTimeline WithLeasesOf(std::shared_ptr<const Catalog> placed) const;

  const std::shared_ptr<const Catalog>& newest() const { return by_first_span_.rbegin()->second; }
  // While the catalog changed, it names only what the versions don't dispute. A span that is older than a
  // host's entry gets the first catalog that has the host.
  std::shared_ptr<const Catalog> At(SpanId span, HostId host = kNoHost) const;
  // Whether the catalog of the span's own time is at hand. If not, the names are a guess that proves nothing.
  bool Knows(SpanId span) const { return span >= first_known_; }
  // The last span for which no source is still waited for.
  SpanId LastNamed() const;

 private:
  std::map<SpanId, std::shared_ptr<const Catalog>> by_first_span_;
  SpanId first_known_ = 0;
};

}  // namespace ripplemap
