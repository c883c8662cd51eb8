#include "roles/controller/leader/earlier_catalogs.h"

#include <algorithm>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kOldestNeeded = kDay;  // records that come this late still reach the map
constexpr size_t kMostBytes = 16 * kMebibyte;

}  // namespace

std::vector<pb::Catalog> ReadEarlierCatalogs(Archive& archive, const pb::StoredSettings& settings,
                                             const Catalog& newest, Micros now) {
  std::vector<pb::Catalog> catalogs;
  size_t bytes = newest.data().ByteSizeLong();
  try {
    for (int place = settings.earlier_catalogs_size(); place-- > 0;) {
      const pb::Catalog& next = catalogs.empty() ? newest.data() : catalogs.back();
      if (next.applied().seconds() * kSecond < now - kOldestNeeded) break;
      pb::Catalog catalog = ReadCatalog(archive, settings.earlier_catalogs(place));
      bytes += catalog.ByteSizeLong();
      if (bytes > kMostBytes) break;
      catalogs.push_back(std::move(catalog));
    }
  } catch (const Error& error) {
    LogWarning("an earlier catalog can't be read, so a later one names its records",
               {{"error", error.what()}});
  }
  std::ranges::reverse(catalogs);
  return catalogs;
}

}  // namespace ripplemap::controller
