// etcd's write-ahead log, which is a folder of segments.
#pragma once

#include <cstdint>
#include <filesystem>
#include <utility>

namespace ripplemap {

using LogPosition = std::pair<uint64_t, uint64_t>;  // term and index

// Zeros if there is no log. May be called while etcd runs.
LogPosition LastPosition(const std::filesystem::path& wal);

// Records that every entry is committed, and drops a torn last record. etcd must not be running. Throws
// Error.
void CommitWholeLog(const std::filesystem::path& wal);

}  // namespace ripplemap
