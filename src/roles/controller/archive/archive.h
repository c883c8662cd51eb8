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
};

// All the controllers' replicas, as one store of blobs. Thread-safe.
class Archive {
 public:
  // Reads try `local` first, if there is one, and leave there what they had to fetch. It need not be a
  // member, and must outlive the archive.
  Archive(std::vector<ArchiveMember> members, ReplicaLink* local);

  // Sends to all members, and returns once the copies are safe: on two of them, in two sites (or as many of
  // each as there are). Where there are just two sites and one is silent, a majority is enough. Throws
  // Unavailable otherwise.
  void Write(std::vector<pb::Blob> blobs, const std::optional<pb::ReplicaRecord>& proposal = {});

  // Throws BlobLost, or Unavailable.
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
  std::vector<std::optional<pb::ReplicaRecord>> Survey() { return Survey(/*even_the_failing=*/true); }
  // Whether those that answered a survey include a copy of every safe write.
  bool AreEnough(const std::vector<std::optional<pb::ReplicaRecord>>& answers) const;
  // A survey that enough members answer to include a copy of every safe write. Throws Unavailable otherwise.
  // Members whose last call failed are asked only if the rest are too few.
  std::vector<std::optional<pb::ReplicaRecord>> SurveyEnough();
  // Whether the members whose records pass the test include a copy of every safe write. Returns as soon as
  // they do, or only failing members have yet to answer, so that a silent member costs no time.
  bool EnoughAgree(const std::function<bool(const pb::ReplicaRecord&)>& test);

  const std::vector<ArchiveMember>& members() const { return members_; }

 private:
  struct Tally;
  struct Poll;
  struct Health {
    std::atomic<bool> failing = false;
    std::atomic<int> writes_in_flight = 0;
  };

  std::vector<size_t> AllMembers() const;
  std::vector<size_t> WorkingMembers() const;
  size_t CountSites(const std::vector<size_t>& holders) const;
  bool SpansSites(const std::vector<size_t>& holders) const;
  bool IsSafe(const std::vector<size_t>& holders) const;
  void StartForEachMember(const std::function<void(size_t)>& call);
  std::vector<std::optional<pb::ReplicaRecord>> Survey(bool even_the_failing);
  void Send(size_t member, Tally& tally);
  pb::Blob FetchFromOthers(const std::string& id);
  void StoreLocally(const pb::Blob& blob);

  std::vector<ArchiveMember> members_;
  ReplicaLink* local_;
  std::deque<Health> health_;
  size_t site_count_;
  std::mutex mutex_;
  std::list<std::future<void>> calls_;  // those to slow members outlast their callers; destruction waits
};

}  // namespace ripplemap::controller
