#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "questions/source/control.h"
#include "roles/controller/archive/replica.h"

namespace ripplemap::controller {

// Every replica answered, and none has an intact copy.
class BlobLost : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

struct ArchiveMember {
  std::string name;
  std::string site;
  std::shared_ptr<ReplicaLink> link;
  std::string machine;  // empty if it has one to itself
};

// In the order of the members, with nothing where one has not answered, or has refused.
using Records = std::vector<std::optional<pb::ReplicaRecord>>;
using Standings = std::vector<std::optional<pb::Standing>>;

// All the controllers' replicas, as one store of blobs, heads, settings and pauses. Thread-safe.
//
// A write is *safe* on two machines, in two sites (or as many of each as there are). Where there are just two
// sites and one is silent, a majority is enough. Members are *enough* if no write can be safe without them.
class Archive {
 public:
  // Begins a call to one member, and may return before it ends.
  using Launcher = std::function<void(std::function<void()>)>;

  // Reads try `local` first, if there is one, and leave there what they had to fetch. It need not be a
  // member, and must outlive the archive.
  Archive(std::vector<ArchiveMember> members, ReplicaLink* local);
  // The same, with something else than a thread for each call.
  Archive(std::vector<ArchiveMember> members, ReplicaLink* local, Launcher launcher);

  // Sends to all members, and returns once the copies are safe. Throws Unavailable otherwise.
  void Write(std::vector<pb::Blob> blobs, const std::optional<pb::ReplicaRecord>& proposal = {});

  // These four ask all members, and return as soon as the answers suffice. They throw Unavailable otherwise.
  // Makes settings or pauses safe.
  void Agree(const pb::Motion& motion);
  void AgreeEverywhere(const pb::Motion& motion);
  // Ends all earlier terms: those that answer are safe, and enough. It waits for all rather than count on an
  // empty one.
  Standings Promise(uint64_t term);
  // The standings of enough members that aren't empty. `renewal` is as in pb::Motion.
  Standings Consult(uint64_t renewal = 0);
  // Whether enough of those that answered a renewal have backed no other term's plans that are still fresh.
  // Unlike their promises, this holds though their disks are old.
  bool BackOneTerm(const Standings& standings) const;

  // Passes pauses on to the local replica, without waiting for its disk.
  void Hear(const google::protobuf::RepeatedPtrField<pb::PauseFlag>& pauses);

  // A member's own disk counts as one more replica: if it is slow, the others are asked. Throws BlobLost, or
  // Unavailable.
  pb::Blob Read(const std::string& id);
  // The same, and throws Error unless the local replica then has it. Returns whether it had to be fetched.
  bool Keep(const std::string& id);
  // If the local replica lacks the first of these, fetches in one round trip what it can of those that it
  // lacks. Returns how many. A failure is left for Read or Keep to meet.
  size_t Prefetch(std::span<const std::string> ids, uint32_t earlier_releases = 0);

  // Nothing if it does not answer.
  std::optional<pb::ReplicaRecord> Describe(size_t member);
  // Whether the last call to it failed.
  bool IsFailing(size_t member) const { return health_[member].failing; }
  // Whether the members that are not failing are enough for a Write.
  bool CanWrite() const;
  // Each member's record, in order, or nothing where it did not answer.
  Records Survey() { return Survey(/*even_the_failing=*/true); }
  // Whether those that answered a survey include a copy of every safe write.
  bool AreEnough(const Records& answers) const;
  // A survey that enough members answer to include a copy of every safe write. Throws Unavailable otherwise.
  // Members whose last call failed are asked only if the rest are too few.
  Records SurveyEnough();
  // Whether the members whose records pass the test include a copy of every safe write. Returns as soon as
  // they do, or only failing members have yet to answer, so that a silent member costs no time.
  bool EnoughAgree(const std::function<bool(const pb::ReplicaRecord&)>& test);

  // Whether writes can go on without any one site.
  bool OutlivesASite() const { return site_count_ > 2; }
  const std::vector<ArchiveMember>& members() const { return members_; }

 private:
  struct Tally;
  struct Health {
    std::atomic<bool> failing = false;
    std::atomic<int> writes_in_flight = 0;
  };

  std::vector<size_t> AllMembers() const;
  std::vector<size_t> WorkingMembers() const;
  size_t CountMachines(const std::vector<size_t>& holders) const;
  size_t CountSites(const std::vector<size_t>& holders) const;
  bool SpansSites(const std::vector<size_t>& holders) const;
  bool IsSafe(const std::vector<size_t>& holders) const;
  bool AreEnough(const std::vector<size_t>& members) const;
  using Suffices = std::function<bool(const Standings&)>;
  // Returns as soon as `at_once` holds. Once all have answered, `at_last` will do.
  Standings Move(const pb::Motion& motion, const char* failure, const Suffices& at_once,
                 const Suffices& at_last);
  void LaunchThread(std::function<void()> call);
  void StartForEachMember(const std::function<void(size_t)>& call);
  Records Survey(bool even_the_failing);
  void Send(size_t member, Tally& tally);
  // Returns once the answer is ready, or is late.
  template <typename Answer>
  std::future<Answer> AskOwnDisk(std::function<Answer()> question);
  pb::Blob FetchFromOthers(const std::string& id);
  void StoreLocally(const pb::Blob& blob);
  void LeaveCopy(const pb::Blob& blob);
  // Null unless the local replica is a member.
  Health* OwnHealth();
  bool IsOwnDiskBusy();

  std::vector<ArchiveMember> members_;
  ReplicaLink* local_;
  std::deque<Health> health_;
  size_t site_count_;
  size_t machine_count_;
  const Launcher launcher_;
  std::atomic<int> late_reads_ = 0;  // of the own disk, which have not ended
  std::mutex mutex_;
  std::list<std::future<void>> calls_;  // those to slow members outlast their callers; destruction waits
};

}  // namespace ripplemap::controller
