#include "roles/controller/archive/archive.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kCopies = 2;
constexpr size_t kBytesPerWrite = 16 * kMebibyte;
constexpr std::chrono::milliseconds kWaitForSecondSite(500);
// Calls to other members have deadlines like these, and those to the own disk have none.
constexpr std::chrono::seconds kLongestMotion(11);
constexpr std::chrono::minutes kLongestWrite(10);
// A read from the own disk that takes longer is also asked of the other members.
constexpr std::chrono::milliseconds kWaitForOwnDisk(250);
constexpr const char* kOwnDiskIsLate = "its own disk does not answer";
// Enough for all of a controller's shards at once. A member that is further behind is left to repair itself.
constexpr int kMaxWritesInFlight = 32;

std::vector<pb::ReplicaWrite> SplitIntoWrites(std::vector<pb::Blob> blobs,
                                              const std::optional<pb::ReplicaRecord>& proposal) {
  std::vector<pb::ReplicaWrite> writes(1);
  size_t bytes = 0;
  for (pb::Blob& blob : blobs) {
    if (bytes > 0 && bytes + blob.data().size() > kBytesPerWrite) {
      writes.emplace_back();
      bytes = 0;
    }
    bytes += blob.data().size();
    *writes.back().add_blobs() = std::move(blob);
  }
  if (proposal) *writes.back().mutable_proposal() = *proposal;
  return writes;
}

// The members' answers, as they come in.
template <typename Answer>
struct Poll {
  explicit Poll(size_t members) : answers(members), finished(members) {}

  void Finish(size_t member, std::optional<Answer> answer, std::string failure = {}) {
    const std::scoped_lock lock(mutex);
    answers[member] = std::move(answer);
    finished[member] = true;
    if (!failure.empty()) failures.push_back(std::move(failure));
    changed.notify_one();
  }
  bool AllFinished() const { return std::ranges::count(finished, false) == 0; }

  std::mutex mutex;
  std::condition_variable changed;
  std::vector<std::optional<Answer>> answers;
  std::vector<bool> finished;
  std::vector<std::string> failures;
};

template <typename Answer>
std::vector<size_t> Answering(const std::vector<std::optional<Answer>>& answers) {
  std::vector<size_t> members;
  for (size_t member = 0; member < answers.size(); ++member) {
    if (answers[member]) members.push_back(member);
  }
  return members;
}

std::vector<size_t> NotEmpty(const Standings& standings) {
  std::vector<size_t> members = Answering(standings);
  std::erase_if(members, [&](size_t member) { return standings[member]->empty(); });
  return members;
}

// The own copy and true, or else another's and false. A copy that can't be read now is not lost.
std::pair<pb::Blob, bool> FetchNearest(const std::string& id,
                                       const std::function<std::optional<pb::Blob>()>& from_own,
                                       const std::function<pb::Blob()>& from_others) {
  try {
    if (std::optional<pb::Blob> blob = from_own()) return {std::move(*blob), true};
  } catch (const Unreadable& error) {
    try {
      return {from_others(), false};
    } catch (const BlobLost&) {
      throw Unavailable("the only copy of {} can't be read ({})", id, error.what());
    }
  }
  return {from_others(), false};
}

template <typename Answer>
bool IsReady(const std::future<Answer>& answer) {
  return answer.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

// How one Write is going.
struct Archive::Tally {
  std::vector<pb::ReplicaWrite> writes;
  std::mutex mutex;
  std::condition_variable changed;
  std::vector<size_t> holders;
  std::vector<std::string> failures;
};

Archive::Archive(std::vector<ArchiveMember> members, ReplicaLink* local)
    : Archive(std::move(members), local, std::bind_front(&Archive::LaunchThread, this)) {}

Archive::Archive(std::vector<ArchiveMember> members, ReplicaLink* local, Launcher launcher)
    : members_(std::move(members)),
      local_(local),
      health_(members_.size()),
      site_count_(CountSites(AllMembers())),
      machine_count_(CountMachines(AllMembers())),
      launcher_(std::move(launcher)) {}

size_t Archive::CountMachines(const std::vector<size_t>& holders) const {
  std::set<std::string_view> machines;
  for (const size_t holder : holders)
    machines.insert(members_[holder].machine.empty() ? members_[holder].name : members_[holder].machine);
  return machines.size();
}

size_t Archive::CountSites(const std::vector<size_t>& holders) const {
  std::set<std::string_view> sites;
  for (const size_t holder : holders) sites.insert(members_[holder].site);
  return sites.size();
}

bool Archive::SpansSites(const std::vector<size_t>& holders) const {
  return CountSites(holders) >= std::min(kCopies, site_count_);
}

// With only two sites, to insist on both would let one site's lone controller stop all publishing.
bool Archive::IsSafe(const std::vector<size_t>& holders) const {
  return holders.size() >= std::min(kCopies, members_.size()) &&
         CountMachines(holders) >= std::min(kCopies, machine_count_) &&
         (SpansSites(holders) || (site_count_ == kCopies && holders.size() * 2 > members_.size()));
}

bool Archive::AreEnough(const std::vector<size_t>& members) const {
  std::vector<size_t> others = AllMembers();
  std::erase_if(others, [&](size_t other) { return std::ranges::count(members, other) > 0; });
  return !IsSafe(others);
}

std::vector<size_t> Archive::AllMembers() const {
  std::vector<size_t> all(members_.size());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

std::vector<size_t> Archive::WorkingMembers() const {
  std::vector<size_t> working = AllMembers();
  std::erase_if(working, [&](size_t member) { return IsFailing(member); });
  return working;
}

bool Archive::CanWrite() const { return IsSafe(WorkingMembers()); }

void Archive::LaunchThread(std::function<void()> call) {
  const std::scoped_lock lock(mutex_);
  calls_.remove_if(IsReady<void>);
  // A future keeps its function, and so what that has captured, until it is removed.
  calls_.push_back(
      std::async(std::launch::async, [held = std::move(call)]() mutable { std::exchange(held, nullptr)(); }));
}

void Archive::StartForEachMember(const std::function<void(size_t)>& call) {
  for (size_t member = 0; member < members_.size(); ++member) launcher_([call, member] { call(member); });
}

Standings Archive::Move(const pb::Motion& motion, const char* failure, const Suffices& at_once,
                        const Suffices& at_last) {
  const auto poll = std::make_shared<Poll<pb::Standing>>(members_.size());
  StartForEachMember([this, poll, motion](size_t member) {
    try {
      poll->Finish(member, members_[member].link->Agree(motion));
    } catch (const std::exception& error) {
      poll->Finish(member, std::nullopt, fmt::format("{}: {}", members_[member].name, error.what()));
    }
  });
  std::unique_lock lock(poll->mutex);
  if (!poll->changed.wait_for(lock, kLongestMotion,
                              [&] { return at_once(poll->answers) || poll->AllFinished(); }))
    poll->failures.emplace_back(kOwnDiskIsLate);
  if (at_last(poll->answers)) return poll->answers;
  if (poll->failures.empty()) throw Unavailable("{} (their disks are empty)", failure);
  throw Unavailable("{} ({})", failure, fmt::join(poll->failures, "; "));
}

void Archive::Agree(const pb::Motion& motion) {
  const Suffices safe = [&](const Standings& standings) { return IsSafe(Answering(standings)); };
  Move(motion, "can't store a second copy", safe, safe);
}

void Archive::AgreeEverywhere(const pb::Motion& motion) {
  const Suffices all = [&](const Standings& standings) {
    return Answering(standings).size() == members_.size();
  };
  Move(motion, "without the collectors, every controller must have a copy", all, all);
}

Standings Archive::Promise(uint64_t term) {
  pb::Motion motion;
  motion.set_promise(term);
  const auto binds = [&](const std::vector<size_t>& members) {
    return IsSafe(members) && AreEnough(members);
  };
  return Move(
      motion, "too few controllers accept a new leader",
      [&](const Standings& standings) { return binds(NotEmpty(standings)); },
      [&](const Standings& standings) { return binds(Answering(standings)); });
}

Standings Archive::Consult(uint64_t renewal) {
  pb::Motion motion;
  motion.set_renewal(renewal);
  const Suffices enough = [&](const Standings& standings) { return AreEnough(NotEmpty(standings)); };
  // One that has just started is contested, and need not stop the plans if another can answer.
  const Suffices no_more_needed = [&](const Standings& standings) {
    return BackOneTerm(standings) ||
           (enough(standings) && std::ranges::includes(Answering(standings), WorkingMembers()));
  };
  return Move(motion, "too few controllers can confirm the settings", no_more_needed, enough);
}

bool Archive::BackOneTerm(const Standings& standings) const {
  std::vector<size_t> members = NotEmpty(standings);
  std::erase_if(members, [&](size_t member) { return standings[member]->contested(); });
  return AreEnough(members);
}

void Archive::Hear(const google::protobuf::RepeatedPtrField<pb::PauseFlag>& pauses) {
  pb::Motion motion;
  *motion.mutable_pauses() = pauses;
  motion.set_hearsay(true);
  local_->Agree(motion);
}

void Archive::Send(size_t member, Tally& tally) {
  std::string failure;
  try {
    if (++health_[member].writes_in_flight > kMaxWritesInFlight) throw Error("is busy with earlier writes");
    for (const pb::ReplicaWrite& write : tally.writes) members_[member].link->Store(write);
  } catch (const std::exception& error) {
    failure = fmt::format("{}: {}", members_[member].name, error.what());
  }
  --health_[member].writes_in_flight;
  health_[member].failing = !failure.empty();
  const std::scoped_lock lock(tally.mutex);
  if (failure.empty()) {
    tally.holders.push_back(member);
  } else {
    tally.failures.push_back(failure);
  }
  tally.changed.notify_one();
}

void Archive::Write(std::vector<pb::Blob> blobs, const std::optional<pb::ReplicaRecord>& proposal) {
  const auto tally = std::make_shared<Tally>();
  tally->writes = SplitIntoWrites(std::move(blobs), proposal);
  StartForEachMember([this, tally](size_t member) { Send(member, *tally); });
  std::unique_lock lock(tally->mutex);
  const bool in_time = tally->changed.wait_for(lock, kLongestWrite * tally->writes.size(), [&] {
    return IsSafe(tally->holders) || tally->holders.size() + tally->failures.size() == members_.size();
  });
  if (!in_time) tally->failures.emplace_back(kOwnDiskIsLate);
  if (!IsSafe(tally->holders)) {
    throw Unavailable("can't store a second copy ({})", fmt::join(tally->failures, "; "));
  }
  tally->changed.wait_for(lock, kWaitForSecondSite,
                          [&] { return SpansSites(tally->holders) || !SpansSites(WorkingMembers()); });
}

pb::Blob Archive::FetchFromOthers(const std::string& id) {
  std::vector<size_t> order = AllMembers();
  std::stable_partition(order.begin(), order.end(), [&](size_t member) { return !health_[member].failing; });
  std::vector<std::string> failures;
  for (const size_t member : order) {
    if (members_[member].link.get() == local_) continue;
    try {
      std::optional<pb::Blob> blob = members_[member].link->Fetch(id);
      health_[member].failing = false;
      if (blob) return std::move(*blob);
    } catch (const Error& error) {
      health_[member].failing = true;
      failures.push_back(fmt::format("{}: {}", members_[member].name, error.what()));
    }
  }
  if (failures.empty()) throw BlobLost("no intact copy of {} is left", id);
  throw Unavailable("no copy of {} is in reach ({})", id, fmt::join(failures, "; "));
}

void Archive::StoreLocally(const pb::Blob& blob) {
  pb::ReplicaWrite write;
  *write.add_blobs() = blob;
  local_->Store(write);
}

// A thread that calls a disk itself can't give up, so another one does. Once a read is late, later ones are
// not awaited at all until it has ended.
template <typename Answer>
std::future<Answer> Archive::AskOwnDisk(std::function<Answer()> question) {
  const auto task = std::make_shared<std::packaged_task<Answer()>>(std::move(question));
  std::future<Answer> answer = task->get_future();
  if (OwnHealth() == nullptr) {
    (*task)();
    return answer;
  }
  if (late_reads_ > 0) {
    return std::async(std::launch::deferred, [task, late = std::move(answer)]() mutable {
      (*task)();
      return late.get();
    });
  }
  // Both sides set it, and so the second knows that the caller has given up, or that the answer has come.
  const auto met = std::make_shared<std::atomic<bool>>(false);
  launcher_([this, task, met] {
    (*task)();
    if (met->exchange(true)) --late_reads_;
  });
  if (answer.wait_for(kWaitForOwnDisk) != std::future_status::ready && !met->exchange(true)) ++late_reads_;
  return answer;
}

pb::Blob Archive::Read(const std::string& id) {
  const auto from_others = [&] { return FetchFromOthers(id); };
  if (local_ == nullptr) return from_others();
  auto own = AskOwnDisk<std::optional<pb::Blob>>([this, id] { return local_->Fetch(id); });
  try {
    if (!IsReady(own)) return from_others();
  } catch (const Unavailable&) {
    LogWarning("only its own disk may have a file, and that is slow", {{"file", id}});
  }
  auto [blob, is_own] = FetchNearest(
      id, [&] { return own.get(); }, from_others);
  if (!is_own) LeaveCopy(blob);
  return std::move(blob);
}

Archive::Health* Archive::OwnHealth() {
  for (size_t member = 0; member < members_.size(); ++member) {
    if (members_[member].link.get() == local_) return &health_[member];
  }
  return nullptr;
}

// Such a disk is slow or hangs, and most likely has the newest blobs among those writes.
bool Archive::IsOwnDiskBusy() { return OwnHealth() != nullptr && OwnHealth()->writes_in_flight > 0; }

// A member's readers don't wait for it, since its keeper fetches what it lacks anyway.
void Archive::LeaveCopy(const pb::Blob& blob) {
  if (IsOwnDiskBusy()) return;
  Health* own = OwnHealth();
  auto store = [this, blob, own] {
    try {
      StoreLocally(blob);
    } catch (const std::exception& error) {
      LogWarning("a fetched blob was not kept", {{"error", error.what()}});
    }
    if (own != nullptr) --own->writes_in_flight;
  };
  if (own == nullptr) return store();
  ++own->writes_in_flight;
  launcher_(std::move(store));
}

bool Archive::Keep(const std::string& id) {
  const auto [blob, own] = FetchNearest(
      id, [&] { return local_->Fetch(id); }, [&] { return FetchFromOthers(id); });
  if (!own) StoreLocally(blob);
  return !own;
}

size_t Archive::Prefetch(std::span<const std::string> ids, uint32_t earlier_releases) try {
  if (local_ == nullptr || IsOwnDiskBusy()) return 0;
  auto has_first = AskOwnDisk<bool>([this, id = ids.front()] { return local_->Has(id); });
  if (!IsReady(has_first) || has_first.get()) return 0;
  pb::BlobsRequest request;
  request.set_earlier(earlier_releases);
  for (const std::string& id : ids) {
    if (!local_->Has(id)) request.add_ids(id);
  }
  for (const size_t member : WorkingMembers()) {
    if (members_[member].link.get() == local_) continue;
    pb::ReplicaWrite found = members_[member].link->FetchSome(request);
    if (found.blobs().empty()) continue;
    found.clear_proposal();
    local_->Store(found);
    return found.blobs_size();
  }
  return 0;
} catch (const Error&) {
  return 0;
}

std::optional<pb::ReplicaRecord> Archive::Describe(size_t member) {
  try {
    pb::ReplicaRecord record = members_[member].link->Describe();
    health_[member].failing = false;
    return record;
  } catch (const Error&) {
    health_[member].failing = true;
    return std::nullopt;
  }
}

Records Archive::Survey(bool even_the_failing) {
  const auto poll = std::make_shared<Poll<pb::ReplicaRecord>>(members_.size());
  StartForEachMember([this, poll, even_the_failing](size_t member) {
    poll->Finish(member, even_the_failing || !IsFailing(member) ? Describe(member) : std::nullopt);
  });
  std::unique_lock lock(poll->mutex);
  poll->changed.wait(lock, [&] { return poll->AllFinished(); });
  return std::move(poll->answers);
}

bool Archive::AreEnough(const Records& answers) const { return AreEnough(Answering(answers)); }

Records Archive::SurveyEnough() {
  auto answers = Survey(/*even_the_failing=*/false);
  if (!AreEnough(answers)) answers = Survey();
  if (AreEnough(answers)) return answers;
  std::vector<std::string> names;
  for (size_t member = 0; member < members_.size(); ++member) {
    if (!answers[member]) names.push_back(members_[member].name);
  }
  throw Unavailable("too many controllers are out of reach: {}", fmt::join(names, ", "));
}

bool Archive::EnoughAgree(const std::function<bool(const pb::ReplicaRecord&)>& test) {
  const auto poll = std::make_shared<Poll<pb::ReplicaRecord>>(members_.size());
  StartForEachMember([this, poll](size_t member) { poll->Finish(member, Describe(member)); });
  std::vector<size_t> others = AllMembers();
  std::unique_lock lock(poll->mutex);
  poll->changed.wait(lock, [&] {
    std::erase_if(others,
                  [&](size_t member) { return poll->answers[member] && test(*poll->answers[member]); });
    return !IsSafe(others) || std::ranges::all_of(others, [&](size_t member) {
      return poll->finished[member] || IsFailing(member);
    });
  });
  return !IsSafe(others);
}

}  // namespace ripplemap::controller
