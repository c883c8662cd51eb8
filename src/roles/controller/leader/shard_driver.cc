#include "roles/controller/leader/shard_driver.h"

#include <utility>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap::controller {
namespace {

// It calls this often even with nothing to send, so as to notice a failure before the next round.
constexpr Micros kPause = 300 * kMillisecond;
// Soon, so that the reports to send again stay few even if no grant lasts long.
constexpr Micros kFirstCheckpoint = 2 * kSpanLength;
constexpr size_t kBytesPerRequest = 16 * kMebibyte;

}  // namespace

ShardDriver::ShardDriver(Parts parts, pb::ShardRequest::Opening opening, pb::StoredSettings settings)
    : parts_(std::move(parts)),
      opening_(std::move(opening)),
      settings_(std::move(settings)),
      worked_at_(parts_.clock.Steady()),
      thread_(kPause, [this](const std::stop_token& stop) noexcept { Work(stop); }) {}

void ShardDriver::Send(uint64_t number, std::string batch) {
  const absl::MutexLock lock(&mutex_);
  batches_.push_back({.number = number, .bytes = std::move(batch)});
  thread_.Wake();
}

void ShardDriver::Forget(uint64_t number) {
  const absl::MutexLock lock(&mutex_);
  while (!batches_.empty() && batches_.front().number <= number) batches_.pop_front();
}

void ShardDriver::RequestRound(const pb::StoredSettings& settings) {
  const absl::MutexLock lock(&mutex_);
  settings_ = settings;
  round_wanted_ = true;
  thread_.Wake();
}

void ShardDriver::NoteLull() {
  const absl::MutexLock lock(&mutex_);
  if (checkpoint_ != Checkpoint::kDue) return;
  checkpoint_ = Checkpoint::kWanted;
  thread_.Wake();
}

std::vector<pb::ShardReply> ShardDriver::TakeReplies() {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(replies_, {});
}

std::vector<ShardDriver::Saved> ShardDriver::TakeSaves() {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(saves_, {});
}

ShardDriver::Status ShardDriver::status() const {
  const absl::MutexLock lock(&mutex_);
  Status status = status_;
  status.concluding = status.concluding || round_wanted_;
  status.stopped = parts_.clock.Steady() - worked_at_ > kLongestSilence;
  return status;
}

bool ShardDriver::Answers(const std::string& controller, const std::stop_token& stop) {
  try {
    parts_.links.at(controller)->Step({}, stop);
    return true;
  } catch (const Error&) {
    parts_.placement.NoteFailure(controller);
    return false;
  }
}

void ShardDriver::Work(const std::stop_token& stop) {
  for (size_t tried = 0; !grant_; ++tried) {
    if (tried == parts_.links.size()) return;
    const std::string controller = parts_.placement.Place(parts_.shard);
    if (Answers(controller, stop))
      grant_ = Grant{.controller = controller,
                     .number = ++grants_,
                     .next_checkpoint = parts_.clock.Steady() + kFirstCheckpoint};
  }
  const Micros next_checkpoint = grant_->next_checkpoint;
  try {
    while (!stop.stop_requested() && Exchange(*grant_, stop)) {
    }
  } catch (const std::exception& error) {
    const std::string failure = fmt::format("{}: {}", grant_->controller, error.what());
    parts_.placement.NoteFailure(grant_->controller);
    grant_.reset();
    const absl::MutexLock lock(&mutex_);
    if (status_.failure.empty() && !stop.stop_requested())
      LogWarning("a shard failed, and will be moved", {{"shard", parts_.shard}, {"error", failure}});
    checkpoint_ = Checkpoint::kNotDue;
    status_ = {.failure = failure, .experiments = status_.experiments};
    return;
  }
  // Just after a checkpoint, a move repeats the least work.
  if (grant_->next_checkpoint == next_checkpoint) return;
  const std::string home = parts_.placement.HomeToReturnTo(parts_.shard);
  if (!home.empty() && Answers(home, stop)) grant_.reset();
}

bool ShardDriver::Exchange(Grant& grant, const std::stop_token& stop) {
  const Micros asked_at = parts_.clock.Steady();
  pb::ShardReply reply = parts_.links.at(grant.controller)->Step(MakeRequest(grant), stop);
  const bool has_news = reply.has_experiments() || reply.has_release() || reply.more();
  const bool more = TakeReply(grant, std::move(reply), asked_at);
  if (has_news) parts_.on_news();
  return more;
}

// A grant begins with a round, because the mapper refuses reports from long after its last one.
pb::ShardRequest ShardDriver::MakeRequest(Grant& grant) {
  pb::ShardRequest request;
  request.set_term(parts_.term);
  request.set_shard(parts_.shard);
  request.set_grant(grant.number);
  const Micros now = parts_.time_of_day();
  const absl::MutexLock lock(&mutex_);
  if (status_.saving || (grant.opened && checkpoint_ == Checkpoint::kWanted)) {
    request.set_save(true);
    request.set_checkpoint(!status_.saving);  // a version does not wait for one
    return request;
  }
  if (std::exchange(grant.revision, settings_.settings().revision()) != settings_.settings().revision())
    *request.mutable_settings() = settings_;
  if (auto leases = round_wanted_ || !grant.opened ? parts_.leases.Since(grant.lease_serial) : std::nullopt) {
    grant.lease_serial = leases->serial();
    *request.mutable_leases() = *std::move(leases);
  }
  if (!std::exchange(grant.opened, true)) {
    *request.mutable_opening() = opening_;
    request.set_round_at_us(now);
    status_.concluding = true;
    round_wanted_ = !batches_.empty();
    return request;
  }
  size_t bytes = 0;
  for (const Batch& batch : batches_) {
    if (batch.number <= grant.last_batch) continue;
    if (bytes >= kBytesPerRequest) return request;
    request.add_batches(batch.bytes);
    bytes += batch.bytes.size();
    grant.last_batch = batch.number;
  }
  if (std::exchange(round_wanted_, false)) {
    request.set_round_at_us(now);
    status_.concluding = true;
  }
  return request;
}

bool ShardDriver::TakeReply(Grant& grant, pb::ShardReply reply, Micros asked_at) {
  const bool checkpoint = reply.has_release() && reply.release().saved().changes().empty();
  if (checkpoint) Forget(grant.last_batch);
  const Micros now = parts_.clock.Steady();
  const absl::MutexLock lock(&mutex_);
  if (checkpoint) {
    grant.next_checkpoint = now + kCheckpointPeriod;
    checkpoint_ = Checkpoint::kNotDue;
  }
  if (reply.has_release()) {
    grant.has_saved = true;
    opening_.clear_from();
    *opening_.add_from() = reply.release().saved();
    opening_.set_own(true);
    saves_.push_back({.release = std::move(*reply.mutable_release()),
                      .last_batch = checkpoint ? grant.last_batch : 0,
                      .asked_at = asked_at});
    status_.saving = false;
  }
  status_.controller = grant.controller;
  if (reply.has_experiments()) {
    status_.experiments = std::make_shared<const std::string>(std::move(*reply.mutable_experiments()));
    status_.saving = reply.has_map() || !grant.has_saved;
    if (now >= grant.next_checkpoint)
      checkpoint_ = now < grant.next_checkpoint + kCheckpointPeriod ? Checkpoint::kDue : Checkpoint::kWanted;
  }
  if (grant.has_saved) {  // one that runs rounds but can't save is not working
    worked_at_ = now;
    status_.failure.clear();
  }
  status_.concluding = reply.more();
  const bool more = reply.more() || status_.saving || checkpoint_ == Checkpoint::kWanted || round_wanted_ ||
                    (!batches_.empty() && batches_.back().number > grant.last_batch);
  if (reply.has_plans() || reply.has_briefings()) replies_.push_back(std::move(reply));
  return more;
}

}  // namespace ripplemap::controller
