// Reads the waiting exports that 0.3.1 left.
#pragma once

#include <filesystem>
#include <functional>

#include "formats/netflow/ingest/news.h"

namespace ripplemap::netflow {

inline constexpr const char* kFirstWaitingFormat = ".v1";

// Visits each host's records in the file, up to its first damaged entry. Returns how many bytes that leaves
// unread. Throws Error if the file can't be read.
size_t ReadFirstWaitingFormat(const std::filesystem::path& file,
                              const std::function<void(const PieceId&, const News&, bool untimed)>& visit);

}  // namespace ripplemap::netflow
