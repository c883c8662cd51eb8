#pragma once

#include <filesystem>
#include <system_error>
#include <vector>

namespace ripplemap {

// The entries up to the first failure, which is left in `error`. A plain loop over a directory_iterator would
// throw a filesystem_error, which is no Error, if a later read failed.
inline std::vector<std::filesystem::directory_entry> ListFolder(const std::filesystem::path& folder,
                                                                std::error_code& error) {
  std::vector<std::filesystem::directory_entry> entries;
  for (std::filesystem::directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error))
    entries.push_back(*entry);
  return entries;
}

}  // namespace ripplemap
