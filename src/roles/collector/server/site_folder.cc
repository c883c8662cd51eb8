#include "roles/collector/server/site_folder.h"

#include <algorithm>
#include <optional>

#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"
#include "proto/collector.pb.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kSiteFile = "site";
constexpr uint32_t kFormat = 1;

bool HasMoved(const pb::SiteFile& before, const pb::SiteFile& now, const std::filesystem::path& folder) {
  if (before.site() == now.site() || std::ranges::is_permutation(before.peers(), now.peers())) return false;
  if (std::ranges::find_first_of(before.peers(), now.peers()) == before.peers().end()) return true;
  throw Error(
      "site: {} has the records of site {:?}, and only some of its peers are in site {:?}. If the site was "
      "renamed, delete the file \"{}\" there. If this collector has moved, empty the folder",
      folder.native(), before.site(), now.site(), kSiteFile);
}

void SetAside(const std::filesystem::path& folder, const std::string& site) {
  const std::string aside = fmt::format("{}-until-{}", folder.native(), SystemClock().Now() / kSecond);
  std::error_code error;
  std::filesystem::rename(folder, aside, error);
  if (error)
    throw Error("{}: another site's records can't be set aside: {}", folder.native(), error.message());
  LogWarning("another site's records were set aside; delete them once its collectors are healthy",
             {{"site", site}, {"folder", aside}});
}

}  // namespace

std::unique_ptr<Disk> OpenSiteFolder(const std::filesystem::path& folder, const std::string& site,
                                     const CollectorSet& peers) {
  pb::SiteFile now;
  now.set_format(kFormat);
  now.set_site(site);
  for (const CollectorLink& peer : peers) now.add_peers(peer.name);
  std::unique_ptr<Disk> disk = OpenDisk(folder);
  const std::optional<std::string> saved = LoadSmallFile(*disk, kSiteFile);
  if (saved == now.SerializeAsString()) return disk;
  pb::SiteFile before;
  if (saved && before.ParseFromString(*saved) && before.format() == kFormat &&
      HasMoved(before, now, folder)) {
    SetAside(folder, before.site());
    disk = OpenDisk(folder);
  }
  try {
    SaveDurably(*disk, kSiteFile, now.SerializeAsString());
  } catch (const Exhausted& error) {
    LogWarning("the folder's site can't be saved", {{"cause", error.what()}});
  }
  return disk;
}

}  // namespace ripplemap
