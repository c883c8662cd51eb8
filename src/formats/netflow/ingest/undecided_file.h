// The flows that can't go into the log yet, as they wait for a catalog or for a sign of their client. A file
// keeps them for the collector's next run.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "formats/netflow/decode/flow.h"

namespace ripplemap::netflow {

struct UndecidedFlow {
  Address exporter;
  Flow flow;
};

std::filesystem::path UndecidedFile(const std::filesystem::path& folder);
// The content of that file, without its frame.
std::string_view BytesOf(const std::vector<UndecidedFlow>& flows);
// Nothing if the file is damaged. Throws Unreadable.
std::optional<std::vector<UndecidedFlow>> LoadUndecided(const std::filesystem::path& file);

}  // namespace ripplemap::netflow
