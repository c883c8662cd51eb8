// etcd's write-ahead log, which is a folder of segments. Only etcd writes it.
#pragma once

#include <boost/crc.hpp>
#include <cstdint>
#include <filesystem>
#include <utility>

namespace ripplemap {

// Each record carries this checksum of all the data so far.
using Crc32c = boost::crc_optimal<32, 0x1EDC6F41, ~0U, ~0U, true, true>;

using LogPosition = std::pair<uint64_t, uint64_t>;  // term and index

struct LogEnd {
  LogPosition last;
  // No later entry matters: each is empty, or is a read or the renewal of a lease.
  LogPosition last_change;
};

// Zeros if there is no log. A damaged segment counts up to the damage. Throws Error if the log can't be
// opened. May be called while etcd runs. No segment before that of the last change is read.
LogEnd ReadLogEnd(const std::filesystem::path& wal);

}  // namespace ripplemap
