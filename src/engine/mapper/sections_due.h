#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "engine/mapper/common/section.h"
#include "engine/mapper/common/shard.h"

namespace ripplemap {

// Which of a shard's sections the next version must draw: those with news, and in turn all the others,
// whose rates drift.
class SectionsDue {
 public:
  explicit SectionsDue(Shard shard) : shard_(shard) {}

  // Makes every section due.
  void SetCatalog(const Catalog& catalog);
  // Other shards' sections are ignored.
  void Add(SectionKey section);
  // Those that were added, the next `share` of all, and the header, in order.
  absl::btree_set<SectionKey> Take(double share);

  const std::vector<SectionKey>& all() const { return all_; }

 private:
  Shard shard_;
  std::vector<SectionKey> all_;
  absl::btree_set<SectionKey> due_;
  size_t next_in_turn_ = 0;
};

}  // namespace ripplemap
