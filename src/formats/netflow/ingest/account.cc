#include "formats/netflow/ingest/account.h"

#include <algorithm>

#include "formats/netflow/ingest/piece.h"
#include "formats/netflow/ingest/saved_message.h"

namespace ripplemap::netflow {
namespace {

constexpr uint32_t kFormat = 1;
constexpr const char* kFile = "account";

pb::ExportAccount Recall(const std::filesystem::path& file, Drops& drops) {
  auto account = RecallMessage<pb::ExportAccount>(file);
  // A damaged one has lost its places.
  if (account.log() == 0 && ReadIfPresent(file)) drops.Add(Drop::kGapWhileDown, 1);
  account.set_format(kFormat);
  if (account.log() == 0) account.set_log(RandomBoot());
  return account;
}

}  // namespace

std::optional<WaitingTally> Account::SavedTally(const std::filesystem::path& folder) {
  return WaitingTally::FromBytes(RecallMessage<pb::ExportAccount>(folder / kFile).tally());
}

Account::Account(const std::filesystem::path& folder, WaitingLog& log, Drops& drops, Metrics& metrics)
    : file_(folder / kFile),
      earlier_(Recall(file_, drops)),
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

void Account::NoteMemory(const std::filesystem::path& file, std::string content) {
  const absl::MutexLock lock(&mutex_);
  unsaved_[file] = std::move(content);
}

void Account::NoteLostLog(uint64_t log, uint64_t records) {
  const absl::MutexLock lock(&mutex_);
  if (log == account_.log() || std::ranges::count(account_.counted_logs(), log) > 0) return;
  account_.add_counted_logs(log);
  drops_.Add(Drop::kLostDisk, records);
}

void Account::Save() {
  std::map<std::filesystem::path, std::string> files;
  {
    const absl::MutexLock lock(&mutex_);
    account_.set_tally(std::string(log_.Tally().bytes()));
    std::string content = account_.SerializeAsString();
    if (content != noted_) unsaved_[file_] = noted_ = std::move(content);
    files.swap(unsaved_);
  }
  std::string problem;
  std::erase_if(files, [&](const auto& file) {
    try {
      DurableFile(file.first).Save(file.second);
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
