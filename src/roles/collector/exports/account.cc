#include "roles/collector/exports/account.h"

#include <algorithm>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/collector/exports/saved_message.h"
#include "roles/collector/exports/twin_frames.h"

namespace ripplemap::netflow {
namespace {

constexpr uint32_t kFormat = 1;
constexpr const char* kFile = "account";
constexpr size_t kMostMemoriesEachRound = 8;

}  // namespace

Account::Account(std::filesystem::path folder, Drops& drops, Metrics& metrics)
    : folder_(std::move(folder)), drops_(drops), metrics_(metrics) {
  CreateFolderDurably(folder_);
  const std::string bytes = ReadIfPresent(folder_ / kFile).value_or("");
  if (!earlier_.ParseFromString(std::string(EitherCopy(bytes).value_or("")))) earlier_.Clear();
  if (std::error_code error; earlier_.format() == 0 && !is_empty(folder_, error)) {
    LogWarning("the account of exports is lost, so the last outage goes uncounted",
               {{"folder", folder_.native()}});
    drops_.Add(Drop::kGapWhileDown, 1);
  }
  for (size_t i = 0; i < kDropCauses; ++i) {
    const auto cause = static_cast<Drop>(i);
    const auto untold = earlier_.untold().find(Drops::NameOf(cause));
    if (untold != earlier_.untold().end()) drops_.Add(cause, untold->second);
  }
}

std::deque<Exporter> Account::RecallExporters(const pb::FlowExports& config) const {
  std::deque<Exporter> exporters = MakeExporters(
      config,
      [&](const Address& address) { return RecallMessage<pb::ExporterMemory>(folder_ / address.ToString()); },
      metrics_, drops_);
  std::map<std::string, Exporter*> by_address;
  for (Exporter& exporter : exporters) by_address[exporter.address()] = &exporter;
  for (const pb::ExportAccount::Place& place : earlier_.places()) {
    if (by_address.contains(place.exporter())) by_address[place.exporter()]->Resume(place);
  }
  return exporters;
}

Account::Files Account::Describe(std::deque<Exporter>& exporters, bool thorough, bool goes_on,
                                 const std::map<std::string, uint64_t>& untold) {
  Files files;
  pb::ExportAccount account;
  account.set_format(kFormat);
  size_t memories = 0;
  for (Exporter& exporter : exporters) {
    exporter.AddPlaces(*account.mutable_places());
    // A new TCP connection numbers afresh, so nothing would tell how much had come after the last save.
    if (goes_on && exporter.SendsOverTcp()) ++(*account.mutable_untold())[Drops::NameOf(Drop::kGapAtCrash)];
    if (!thorough && (!exporter.waiting_since() || ++memories > kMostMemoriesEachRound)) continue;
    if (const std::optional<std::string> memory = exporter.TakeChangedMemory())
      files[folder_ / exporter.address()] = Framed(*memory);
  }
  for (const auto& [name, count] : untold) {
    if (count > 0) (*account.mutable_untold())[name] += count;
  }
  std::string content = account.SerializeAsString();
  const absl::MutexLock lock(&mutex_);
  if (content != described_) files[folder_ / kFile] = FramedTwice(described_ = std::move(content));
  return files;
}

void Account::Note(Files files) {
  const absl::MutexLock lock(&mutex_);
  files.merge(unsaved_);
  unsaved_ = std::move(files);
}

void Account::NoteLostDisk() {
  const absl::MutexLock lock(&mutex_);
  if (!std::exchange(lost_disk_, true)) drops_.Add(Drop::kGapWhileDown, 1);
}

void Account::Save() {
  Files files;
  {
    const absl::MutexLock lock(&mutex_);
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
