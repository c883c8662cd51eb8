#include "roles/collector/server/watermark_file.h"

#include "clients/collector/watermark.h"
#include "plumbing/base/log.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

// Apart, since the version changes often and the settings may be large.
constexpr const char* kVersionFile = "version";
constexpr const char* kSettingsFile = "settings";
constexpr Micros kRetryPause = 10 * kSecond;
constexpr Micros kLongestWait = 100 * kMillisecond;

pb::Watermark Load(Disk& disk) {
  pb::Watermark mark;
  if (!mark.ParseFromString(LoadSmallFile(disk, kSettingsFile).value_or(""))) mark.Clear();
  mark.set_version(LoadNumber(disk, kVersionFile).value_or(mark.version()));
  mark.set_next_version(mark.version());
  return mark;
}

}  // namespace

WatermarkFile::WatermarkFile(Disk& disk)
    : disk_(disk),
      mark_(Load(disk)),
      saved_version_(mark_.version()),
      saved_stamp_(mark_.stamp()),
      saved_pauses_(mark_.pauses()),
      saver_(kRetryPause, [this](const std::stop_token&) { Save(); }) {}

bool WatermarkFile::HasNewSettings() const {
  return IsLater(mark_.stamp(), saved_stamp_) || !std::ranges::equal(mark_.pauses(), saved_pauses_);
}

bool WatermarkFile::IsSynced() const { return saved_version_ == mark_.next_version() && !HasNewSettings(); }

pb::Watermark WatermarkFile::Raise(const pb::Watermark& news) {
  const absl::MutexLock lock(&mutex_);
  const bool was_synced = IsSynced();
  pb::Watermark answer = RaiseWatermark(news, mark_);
  if (!IsSynced()) saver_.Wake();
  if (was_synced)
    mutex_.AwaitWithTimeout(absl::Condition(this, &WatermarkFile::IsSynced),
                            absl::Microseconds(kLongestWait));
  answer.set_unsynced(saved_version_ < answer.next_version() || HasNewSettings());
  return answer;
}

void WatermarkFile::Save() try {
  absl::ReleasableMutexLock reading(&mutex_);
  if (IsSynced()) return;
  const pb::Watermark mark = mark_;
  const bool has_new_version = mark.next_version() > saved_version_;
  const bool has_new_settings = HasNewSettings();
  reading.Release();
  if (has_new_version) SaveNumber(disk_, kVersionFile, mark.next_version());
  if (has_new_settings) SaveDurably(disk_, kSettingsFile, mark.SerializeAsString());
  const absl::MutexLock lock(&mutex_);
  saved_version_ = mark.next_version();
  saved_stamp_ = mark.stamp();
  saved_pauses_ = mark.pauses();
} catch (const Error& error) {
  LogWarning("the highest version and the settings can't be saved", {{"cause", error.what()}});
}

}  // namespace ripplemap
