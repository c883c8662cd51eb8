#include "engine/mapper/sections_due.h"

#include <cmath>
#include <utility>

namespace ripplemap {

void SectionsDue::SetCatalog(const Catalog& catalog) {
  all_.clear();
  for (ServiceId id = shard_.index; id < catalog.service_count(); id += shard_.count)
    all_.push_back(SectionOfService(id));
  for (HostId id = shard_.index; id < catalog.host_count(); id += shard_.count)
    all_.push_back(SectionOfHost(id));
  all_.push_back(kHeaderSection);
  due_.insert(all_.begin(), all_.end());
}

void SectionsDue::Add(SectionKey section) {
  if (shard_.Has(IdOf(section))) due_.insert(section);
}

absl::btree_set<SectionKey> SectionsDue::Take(double share) {
  for (auto left = static_cast<size_t>(std::ceil(share * static_cast<double>(all_.size()))); left > 0; --left)
    due_.insert(all_[next_in_turn_++ % all_.size()]);
  due_.insert(kHeaderSection);
  return std::exchange(due_, {});
}

}  // namespace ripplemap
