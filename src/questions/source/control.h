#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/catalog/budget_share.h"
#include "plumbing/base/error.h"
#include "plumbing/base/time.h"
#include "proto/controller.pb.h"
#include "proto/evidence.pb.h"
#include "proto/map.pb.h"

namespace ripplemap {

// There is no such version, or none has been published yet.
class NotFound : public Error {
 public:
  using Error::Error;
};

// No answer that is sure to be current can be given now. Asking again later may succeed.
class Unavailable : public Error {
 public:
  using Error::Error;
};

// A change was meant for settings that have been changed since.
class Outdated : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// Throws Outdated if a revision is given, and the settings are at another.
inline void RequireRevision(const pb::Settings& settings, std::optional<uint64_t> revision) {
  if (revision && *revision != settings.revision())
    throw Outdated("the settings have changed since revision {}, which this request was for", *revision);
}

// Which services take over from one with a lower budget. Both names may have a shell's wildcards.
struct Bequest {
  std::string from;
  std::string to;  // empty for none
};

// What a change was decided on. With it, a request that is sent twice, or that has waited in a frozen
// controller, can't undo later changes.
struct Basis {
  // Of the settings that its author saw. It is refused if the same thing has been changed since, and a pause
  // only if someone has resumed.
  std::optional<uint64_t> revision;
  bool exact = false;             // but for a pause, it is refused after any change at all
  uint64_t command = 0;           // the same in each attempt, so that only one takes effect; 0 for none
  std::vector<Bequest> bequests;  // for a catalog
};

// The gRPC headers that carry a Basis. It is exact unless the last is 1.
inline constexpr const char* kBequestHeader =
    "ripplemap-bequest-bin";  // each has its two names, and a NUL between
inline constexpr const char* kRevisionHeader = "ripplemap-revision";
inline constexpr const char* kCommandHeader = "ripplemap-command";
inline constexpr const char* kAllowsOthersHeader = "ripplemap-allows-others";

// Servers of the HTTP API look at the revision this often. A resume is confirmed only after twice that time,
// so that they can tell a pause that follows it from one that was sent before.
inline constexpr Micros kRevisionPoll = 200 * kMillisecond;

// Every controller knows of a command this long after it was made. A pause is confirmed only then, so that a
// resume which follows it is never taken for one that began before it.
inline constexpr Micros kCommandSpread = 200 * kMillisecond;

inline constexpr uint32_t kNewestVersion = 0;
inline constexpr uint32_t kMaxVersionsListed = 1000;
inline constexpr uint32_t kMaxHealthEdges = 10'000;

// All that operators can ask of a cluster. Every controller implements it, and so does the client that
// calls them. Thread-safe. Each method may throw Unavailable; a plain Error means a bad request.
// It checks no permissions: whoever serves it to the network does.
class Control {
 public:
  virtual ~Control() = default;

  // The newest version is never older than one returned before. Throws NotFound.
  virtual std::shared_ptr<const pb::Map> GetMap(uint32_t version) = 0;
  // The newest version, with the rates of now in the place of those that it was published with.
  virtual std::shared_ptr<const pb::Map> GetCurrentMap() { return GetMap(kNewestVersion); }
  // Up to `limit` (at most kMaxVersionsListed) versions below `before`, newest first. kNewestVersion
  // lists from the top. Numbers may have gaps.
  virtual pb::VersionList ListVersions(uint32_t before, uint32_t limit) = 0;
  // The stored tests with these experiment IDs, in any order. Unknown IDs are left out.
  virtual std::vector<pb::TestRecord> GetTests(std::span<const std::string> experiments) = 0;
  // Every stored test of this ordered pair of services, of any kind, removals included, oldest first.
  virtual std::vector<pb::TestRecord> GetHistory(const std::string& from, const std::string& to) = 0;
  virtual pb::ClusterStatus GetStatus() = 0;
  virtual pb::ExperimentList GetExperiments() = 0;
  virtual pb::HealthCounts GetHealth(const pb::HealthRequest& /*request*/) {
    throw NotFound("only a running cluster knows the health of edges");
  }
  virtual pb::Settings GetSettings() = 0;
  virtual pb::Catalog GetCatalog() = 0;
  // The last day's catalogs, as far as they are known. The present one comes last.
  virtual pb::CatalogList GetRecentCatalogs() {
    pb::CatalogList list;
    *list.add_catalogs() = GetCatalog();
    return list;
  }
  // How many answers were passed over because they named an older version than had been seen.
  virtual uint64_t older_answers() const { return 0; }
  // The settings' revision, or an earlier one if that is cheaper to learn.
  virtual uint64_t PeekRevision() { return GetSettings().revision(); }
  // The revision for a command that begins with this call. However long the call takes, it leaves out what
  // others do meanwhile.
  virtual uint64_t BeginCommand() { return GetSettings().revision(); }

  // These are durable once they return, and return what is then in force. They throw Outdated as Basis says.
  // After Unavailable, the change may still take effect.
  virtual pb::Settings ChangeSettingsOn(const Basis& basis, const pb::SettingsChange& change) = 0;
  // Makes `wanted` the catalog. Its order does not matter: entries keep their IDs by name, and those
  // that it lacks are retired. Throws Error if it takes anything from a service with a lower budget for which
  // the basis has no bequest.
  virtual pb::Catalog ApplyCatalogOn(const Basis& basis, const pb::Catalog& wanted) = 0;

  pb::Settings ChangeSettings(const pb::SettingsChange& change) { return ChangeSettingsOn({}, change); }
  pb::Catalog ApplyCatalog(const pb::Catalog& wanted) { return ApplyCatalogOn({}, wanted); }

  // Throws NotFound.
  pb::TestRecord GetTest(const std::string& experiment) {
    std::vector<pb::TestRecord> tests = GetTests({&experiment, 1});
    if (tests.empty()) throw NotFound("no stored test has the experiment ID {}", experiment);
    return std::move(tests.front());
  }
};

}  // namespace ripplemap
