#include "formats/netflow/ingest/account.h"

#include <algorithm>

#include "formats/netflow/ingest/piece.h"
#include "formats/netflow/ingest/twin_frames.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {
namespace {

constexpr uint32_t kFormat = 1;
constexpr const char* kFile = "account";

// Empty if the file is absent, or both of its copies are damaged.
pb::ExportAccount Load(const std::filesystem::path& file) {
  const std::string bytes = ReadIfPresent(file).value_or("");
  pb::ExportAccount account;
  if (!account.ParseFromString(std::string(EitherCopy(bytes).value_or("")))) account.Clear();
  return account;
}

pb::ExportAccount Recall(const std::filesystem::path& file, WaitingLog& log, Drops& drops) {
  pb::ExportAccount account = Load(file);
  account.set_format(kFormat);
  if (account.log() != 0) return account;
  account.set_log(RandomBoot());
  if (log.Tally().end > 0 || ReadIfPresent(file)) {
    LogWarning("the account of exports is lost, so the last outage goes uncounted",
               {{"file", file.native()}});
    account.set_renumbered(true);
    drops.Add(Drop::kGapWhileDown, 1);
  }
  return account;
}

}  // namespace

std::optional<WaitingTally> Account::SavedTally(const std::filesystem::path& folder) {
  return WaitingTally::FromBytes(Load(folder / kFile).tally());
}

Account::Account(const std::filesystem::path& folder, WaitingLog& log, Drops& drops, Metrics& metrics)
    : file_(folder / kFile),
      earlier_(Recall(file_, log, drops)),
      log_(log),
      drops_(drops),
      metrics_(metrics),
      account_(earlier_) {
  for (size_t i = 0; i < kDropCauses; ++i) {
    const auto cause = static_cast<Drop>(i);
    const auto untold = earlier_.untold().find(Drops::NameOf(cause));
    if (untold != earlier_.untold().end()) drops_.Add(cause, untold->second);
  }
}

void Account::Note(Places places, const std::map<std::string, uint64_t>& untold) {
  const absl::MutexLock lock(&mutex_);
  *account_.mutable_places() = std::move(places);
  account_.clear_untold();
  for (const auto& [name, count] : untold) {
    if (count > 0) (*account_.mutable_untold())[name] = count;
  }
}

void Account::NoteMemory(const std::filesystem::path& file, std::string_view content) {
  const absl::MutexLock lock(&mutex_);
  unsaved_[file] = Framed(content);
}

void Account::NoteLostLog(uint64_t log, uint64_t records) {
  const absl::MutexLock lock(&mutex_);
  if (log == account_.log() || account_.renumbered()) return;
  if (std::ranges::count(account_.counted_logs(), log) > 0) return;
  account_.add_counted_logs(log);
  drops_.Add(Drop::kLostDisk, records);
}

void Account::NoteLostDisk() {
  const absl::MutexLock lock(&mutex_);
  if (!std::exchange(lost_disk_, true)) drops_.Add(Drop::kGapWhileDown, 1);
}

void Account::Save() {
  std::map<std::filesystem::path, std::string> files;
  {
    const absl::MutexLock lock(&mutex_);
    account_.set_tally(std::string(log_.Tally().bytes()));
    std::string content = account_.SerializeAsString();
    if (content != noted_) unsaved_[file_] = FramedTwice(noted_ = std::move(content));
    files.swap(unsaved_);
  }
  std::string problem;
  std::erase_if(files, [&](const auto& file) {
    try {
      WriteFileDurably(file.first, file.second, kSecretFile);
      return true;
    } catch (const Error& error) {
      problem = error.what();
      return false;
    }
  });
  metrics_.SetProblem("saving what exporters have sent", problem);
  const absl::MutexLock lock(&mutex_);
  unsaved_.merge(files);
}

}  // namespace ripplemap::netflow
