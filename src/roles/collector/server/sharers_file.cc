#include "roles/collector/server/sharers_file.h"

#include "plumbing/base/log.h"
#include "roles/collector/store/batch_store.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kFile = "sharers";
constexpr uint32_t kFormat = 1;

pb::Sharers Load(Disk& disk) {
  pb::Sharers sharers;
  if (sharers.ParseFromString(LoadSmallFile(disk, kFile).value_or("")) && sharers.format() == kFormat)
    return sharers;
  return {};
}

}  // namespace

SharersFile::SharersFile(Disk& disk)
    : disk_(disk), saved_(Load(disk)), refilling_(saved_.refilling()), generation_(saved_.generation()) {
  if (BatchStore::HasUsed(disk)) return;
  saved_.Clear();
  saved_.set_refilling(true);
  refilling_ = true;
  generation_ = 0;
  saved_.set_format(kFormat);
  SaveDurably(disk_, kFile, saved_.SerializeAsString());
}

void SharersFile::Save(pb::Sharers sharers) try {
  sharers.set_format(kFormat);
  const std::string bytes = sharers.SerializeAsString();
  if (bytes == saved_.SerializeAsString()) return;
  SaveDurably(disk_, kFile, bytes);
  saved_ = std::move(sharers);
  refilling_ = saved_.refilling();
  generation_ = saved_.generation();
} catch (const Error& error) {
  LogDebug("the sharers can't be saved", {{"cause", error.what()}});  // the node's health names the cause
}

}  // namespace ripplemap
