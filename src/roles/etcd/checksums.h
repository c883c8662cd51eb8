// etcd's database has no checksums, and a member with a damaged one serves what it reads. So a value is
// written along with a second key that holds its hash.
#pragma once

#include <vector>

#include "roles/etcd/client.h"

namespace ripplemap {

Transaction WithChecksums(Transaction transaction);

// Takes the checksums out of a list. False if one doesn't fit the value that was written with it.
bool TakeChecksums(std::vector<EtcdEntry>& entries);

}  // namespace ripplemap
