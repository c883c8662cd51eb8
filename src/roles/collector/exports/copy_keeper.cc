#include "roles/collector/exports/copy_keeper.h"

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include <limits>

#include "formats/netflow/ingest/log_copy.h"
#include "formats/netflow/ingest/sealer.h"
#include "plumbing/base/list_folder.h"
#include "plumbing/base/log.h"
#include "plumbing/rpc/rpc.h"

namespace ripplemap {
namespace {

constexpr Micros kSilentAfter = 5 * kSecond;
constexpr Micros kRetryPause = kSecond;
constexpr Micros kStorePoll = 20 * kMillisecond;
constexpr const char* kPart = "a peer's exports";
constexpr const char* kAlone = "they may wait on this disk alone";

// A copy's name is PEER-RUN.
std::string PeerOf(const std::string& copy) { return copy.substr(0, copy.find('-')); }

}  // namespace

CopyKeeper::CopyKeeper(std::filesystem::path folder, SiteBadge badge, Micros gone_after, const Clock& clock,
                       Metrics& metrics)
    : folder_(std::move(folder)),
      badge_(std::move(badge)),
      gone_after_(std::max(gone_after, kSilentAfter)),
      clock_(clock),
      started_at_(clock.Steady()),
      metrics_(metrics) {}

bool CopyKeeper::Claim(const std::string& copy) {
  const absl::MutexLock lock(&mutex_);
  return busy_.insert(copy).second;
}

void CopyKeeper::Free(const std::string& copy) {
  const absl::MutexLock lock(&mutex_);
  busy_.erase(copy);
}

grpc::Status CopyKeeper::Keep(grpc::ServerContext* context, const pb::LogNews* news,
                              pb::LogCopyEnd* end) try {
  Identity caller;
  if (grpc::Status status = Authorize(*context, {Role::kCollector}, &caller); !status.ok()) return status;
  if (grpc::Status status = badge_.Check(*context); !status.ok()) return status;
  if (news->format() != kFormat) return {grpc::UNIMPLEMENTED, "the log's format is unknown"};
  const std::string name =
      fmt::format("{:016x}-{:016x}", XXH3_64bits(caller.name.data(), caller.name.size()), news->run());
  {
    const absl::MutexLock lock(&mutex_);
    callers_[PeerOf(name)] = {name, clock_.Steady()};
  }
  if (!Claim(name)) return {grpc::UNAVAILABLE, "the copy is busy"};
  const absl::Cleanup free = [&] { Free(name); };
  netflow::LogCopy copy(folder_ / name);
  const bool follows = copy.end() == news->copy_end();
  copy.KeepOnly({news->needed().begin(), news->needed().end()});
  if (follows && !news->entries().empty()) copy.Add({news->position(), news->entries()});
  end->set_position(copy.end());
  return grpc::Status::OK;
} catch (const Error& error) {
  return {grpc::UNAVAILABLE, error.what()};
}

Micros CopyKeeper::SilenceOf(const std::string& copy) {
  const absl::MutexLock lock(&mutex_);
  const auto caller = callers_.find(PeerOf(copy));
  if (caller == callers_.end()) return clock_.Steady() - started_at_;
  return caller->second.copy == copy ? clock_.Steady() - caller->second.heard_at
                                     : std::numeric_limits<Micros>::max();
}

void CopyKeeper::StoreOrphans(const Outbox::Append& append, const std::stop_token& stop) {
  std::error_code error;
  const auto copies = ListFolder(folder_, error);
  std::string problem = error && error != std::errc::no_such_file_or_directory ? error.message() : "";
  for (const std::filesystem::directory_entry& entry : copies) {
    const std::string copy = entry.path().filename();
    const Micros silence = SilenceOf(copy);
    if (silence < kSilentAfter) continue;
    if (!stored_.contains(copy) && (silence < gone_after_ || !Claim(copy))) {
      problem = kAlone;
      continue;
    }
    try {
      if (!stored_.contains(copy)) Store(copy, append, stop);
      if (stop.stop_requested()) return;
      stored_.insert(copy);
      netflow::LogCopy(entry.path()).KeepOnly({});
      stored_.erase(copy);
    } catch (const Error& failure) {
      problem = failure.what();
    }
    if (!stored_.contains(copy)) Free(copy);
  }
  metrics_.SetProblem(kPart, problem);
}

void CopyKeeper::Store(const std::string& copy, const Outbox::Append& append, const std::stop_token& stop) {
  metrics_.SetProblem(kPart, kAlone);
  netflow::WaitingLog log(folder_ / copy, unshown_);
  netflow::Drops drops(unshown_);
  netflow::Sealer sealer(log, drops, netflow::Sealer::Of::kCopy);
  const auto outbox = std::make_shared<Outbox>(append, unshown_);
  while (!stop.stop_requested()) {
    const bool any = sealer.SealSome([&](std::string batch) { outbox->Send(std::move(batch)); });
    for (Micros waited = kStorePoll; !outbox->empty() && SleepFor(kStorePoll, stop); waited += kStorePoll) {
      if (waited % kRetryPause == 0) outbox->RetryFailed();
    }
    if (!sealer.read_error().empty()) {
      metrics_.SetProblem(kPart, sealer.read_error());
      SleepFor(kRetryPause, stop);
    } else if (!any) {
      return LogInfo("stored the exports that a peer left waiting", {{"copy", copy}});
    }
  }
}

}  // namespace ripplemap
