#include "roles/collector/server/overrun_log.h"

#include "plumbing/base/log.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kFile = "overruns";

}  // namespace

OverrunLog::OverrunLog(Disk& disk, const Clock& clock) : OverrunBook(clock), disk_(disk) {
  pb::Overruns file;
  if (file.ParseFromString(LoadSmallFile(disk, kFile).value_or("")) && file.format() == kFormat) Learn(file);
  saved_ = revision();
}

void OverrunLog::Save() try {
  const uint64_t newest = revision();
  if (newest == saved_) return;
  SaveDurably(disk_, kFile, List().SerializeAsString());
  saved_ = newest;
} catch (const Error& error) {
  LogDebug("the overruns can't be saved", {{"cause", error.what()}});  // the node's health names the cause
}

}  // namespace ripplemap
