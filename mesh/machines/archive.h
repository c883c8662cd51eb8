// A machine's results travel as one small file, which `tar -xf` opens.
#pragma once

#include <filesystem>

namespace ripplemesh {

// Writes the files in `results`, and the ends of those in `logs`, to share.tar.zst in `out`. The file appears
// only once it is whole. Throws Error.
void PackShare(const std::filesystem::path& results, const std::filesystem::path& logs,
               const std::filesystem::path& out);

// Unpacks each such file under `shares` beside itself. Throws Error.
void UnpackShares(const std::filesystem::path& shares);

}  // namespace ripplemesh
