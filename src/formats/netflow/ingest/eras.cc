#include "formats/netflow/ingest/eras.h"

#include "formats/netflow/ingest/open_spans.h"

namespace ripplemap::netflow {

void Eras::Begin(std::shared_ptr<const Placement> placement, Micros now, Micros time) {
  eras_.push_back({now, std::move(placement)});
  while (std::ssize(eras_) > kMaxOpenSpans ||
         (eras_.size() > 1 && SpanOf(time - eras_[1].since) > kMaxOpenSpans))
    eras_.pop_front();
}

bool Eras::KeepsHostIds(const Catalog& next) const {
  if (empty()) return true;
  const Catalog& last = newest().placement->catalog();
  if (next.host_count() < last.host_count()) return false;
  for (HostId id = 0; id < last.host_count(); ++id) {
    if (last.host(id).name() != next.host(id).name()) return false;
  }
  return true;
}

}  // namespace ripplemap::netflow
