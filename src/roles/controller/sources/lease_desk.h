#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <optional>
#include <string>

#include "engine/catalog/lease_book.h"
#include "roles/controller/sources/source.h"

namespace ripplemap::controller {

// The leader's copy of the leases: it takes the sources' reports, says how far each source can be trusted,
// and hands on what has changed. Thread-safe.
class LeaseDesk final : public SourceSink {
 public:
  // Detectors wait this long for a source, which is then in doubt.
  static constexpr Micros kPatience = 15 * kSecond;
  // A lease is kept for at least this long after its end. Earlier versions of the map have the older ones.
  static constexpr Micros kMemory = kHour;
  // A source that has not even told of a problem for this long is no longer configured.
  static constexpr Micros kLongestSilence = kDay;

  // No source is vouched for beyond what `inherited` says, until it has reported all that it has.
  LeaseDesk(LeaseBook inherited, std::function<Micros()> time_of_day);

  void Report(pb::SourceReport report) override;
  std::shared_ptr<const Catalog> catalog() const override;
  Micros Now() const override { return time_of_day_(); }

  // Lets the time pass. Call it a few times a second.
  void Step();
  // Takes its version, and not its leases.
  void SetCatalog(const Catalog& catalog);
  // For AdoptEntries. A source is not vouched for any further while the catalog lacks one of its names.
  pb::Catalog EntriesToAdopt();

  // What a copy with that serial lacks, if anything.
  std::optional<pb::Leases> Since(uint64_t serial) const;
  // For `status`, by source.
  std::multimap<std::string, std::string> Problems() const;

 private:
  struct Source {
    pb::SourceState state;
    bool whole = false;  // it has reported all that it has, in this term
    Micros claimed_until = 0;
    Micros heard_at = 0;
    std::set<std::string> unlisted_hosts;
    std::set<std::string> unlisted_workloads;
    std::string problem;
    std::vector<std::string> warnings;
    std::map<std::string, std::string> flaws;
  };

  // Applies them with the sources' states as of now, if anything has changed.
  void Apply(pb::Leases changes, Micros now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Judge(Source& source, Micros now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::function<Micros()> time_of_day_;
  mutable absl::Mutex mutex_;
  LeaseBook book_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Source> sources_ ABSL_GUARDED_BY(mutex_);
  Micros next_adoption_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace ripplemap::controller
