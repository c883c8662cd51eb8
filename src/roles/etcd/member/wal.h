// etcd's write-ahead log, which is a folder of segments. Only etcd writes it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <utility>

namespace ripplemap {

using LogPosition = std::pair<uint64_t, uint64_t>;  // term and index

// Zeros if there is no log. Throws Error if there is one that can't be opened. May be called while etcd runs.
LogPosition LastPosition(const std::filesystem::path& wal);

}  // namespace ripplemap
