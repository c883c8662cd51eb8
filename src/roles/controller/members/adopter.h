#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "engine/catalog/catalog.h"
#include "proto/plan.pb.h"
#include "roles/controller/limits/tracing.h"
#include "roles/controller/members/names.h"

namespace ripplemap::controller {

// Of the hosts that have joined, and of the services that are adopted.
inline constexpr const char* kAgentsSource = "agents";

// On a host with a key from `init`, programs are adopted only if the catalog has rules.
bool MayAdoptOn(const pb::Catalog::Host& host, const pb::Catalog& catalog);

// Retires a host that has joined, until its agent calls again. Throws Error if it is any other.
void RetireHost(const std::string& name, pb::Catalog& catalog);

// Adds the rows to the catalog, with an entry for each new service, and drops the spare ones. `placed` has
// the leases.
void SaveInstances(const InstanceTable& found, const pb::Policy& policy, const Catalog& placed,
                   pb::Catalog& catalog);

// Turns what agents say of their hosts into rows of the table of instances, and into a source's reports of
// their leases. It keeps the invariants in engine/catalog/instances.h. One lasts for a term of the leader. It
// has no clock, and times are of the day. Not thread-safe.
class Adopter {
 public:
  // How long a host is silent before its instances are unheard, and before the catalog notes its silence.
  static constexpr Micros kDoubtAfter = 45 * kSecond;
  static constexpr Micros kNoteAfter = 10 * kMinute;
  // How long a host or a service is gone before it is retired. A weekly job stays.
  static constexpr Micros kRetireAfter = 8 * kDay;

  // It goes on from the catalog's leases.
  Adopter(const Catalog& catalog, Micros now);

  void Hear(const std::string& host, const pb::HostSurvey& report, Micros at);
  // The first report is whole, and the others have what has changed.
  pb::SourceReport Step(const Catalog& catalog, const pb::Policy& policy, Micros now);

  // By host, each `silent_since_us` that the catalog should have and doesn't, as of the last step.
  std::map<std::string, Micros> silences() const { return silences_; }
  // Likewise, all the rows of each host of which the catalog lacks some.
  InstanceTable unsaved() const { return unsaved_; }

 private:
  // An instance, and what it asks of its service.
  struct Placed {
    pb::WorkloadInstance instance;
    pb::Workload wish;
    std::string wanted_name;       // empty while it is known only from its lease
    bool allowed_by_name = false;  // a rule has its port, unit or container
    Micros unseen_since = 0;       // set when its host falls silent, until its agent reports it again
    bool is_unheard = false;
    bool is_ignored = false;  // by a rule that came after its agent last reported it
  };
  struct Host {
    std::optional<pb::HostSurvey> report;
    Micros heard_at = 0;
    bool silent = false;
    Micros doubted_before = 0;  // since when the last leader had it in doubt, if it did
    Micros unknown_until = 0;   // anything may run here until then, as its agent has been silent
    bool spared = false;
    std::set<int> exemptions;              // the positions of those that fit its programs
    std::map<std::string, Placed> placed;  // by the instance's ID
    std::string told;                      // its last SourceHost
    std::set<std::string> reported;        // the services in its last survey
    // The ports of the newcomers that it had while no program with their command was under a limit.
    std::set<uint32_t> early_ports;
    std::set<std::string> early_places;  // their units and containers

    Micros last_heard() const { return report || doubted_before == 0 ? heard_at : doubted_before; }
  };
  struct Service {
    std::map<std::string, const Placed*> instances;  // by the instance's ID
    pb::Workload told;
    Micros last_seen = 0;  // of the instance that ended last, if that was unheard
  };

  static bool IsDueToRetire(const pb::Catalog::Host& host, Micros now);
  static bool IsExempt(const pb::Workload& workload);
  static std::set<std::string> InheritedFrom(const pb::Workload& workload);
  Orders orders() const { return {*rules_, policy_, exempt_}; }

  void TakeCatalog(const Catalog& catalog, Micros now);
  // The name itself, unless the operator's file or another source has taken it.
  std::string FreeName(const std::string& wanted) const;
  std::optional<Placed> Place(HostId id, const pb::Sighted& program);
  void NoteListings(const Catalog& next, Micros now);
  void NameListed(HostId id, const Host& host, const pb::Sighted& program,
                  const std::set<ServiceId>& services, std::vector<Naming>& namings) const;
  void SetLeases(Host& host, std::map<std::string, Placed> wanted, pb::SourceReport& report);
  void ReviewInstances(const std::string& name, Host& host, Micros now, pb::SourceReport& report);
  void Remember(const std::string& host, const HostInstances& found);
  void KeepAddresses(const std::string& host, const pb::WorkloadInstance& instance);
  void Trace(const std::string& name, Host& host, const pb::HostSurvey& survey, std::span<Naming> namings);
  Background BackgroundOf(const Host& host, const pb::HostSurvey& survey, const HostInstances& known) const;
  bool HasLostItsOwner(const std::string& host, const pb::Sighted& program);
  void JudgeUnreported();
  void NoteHeirs(const std::string& host, const InstanceId& id, std::set<std::string> heirs);
  void RenameByRules(const AdoptionRules& earlier);
  void RenameAsReported(const std::string& host, std::span<const Naming> present);
  bool StaysExempt(const std::string& name, const Host& host, const std::string& service,
                   const Traces& traces) const;
  void ReviewLimits(const std::string& name, Host& host);
  void WarnOfIdleExemptions(Micros now, pb::SourceReport& report);
  void ReviewService(const std::string& name, Micros now, pb::SourceReport& report);
  void ReviewHosts(Micros now, pb::SourceReport& report);
  // By host, the addresses that are beyond doubt its own.
  std::map<std::string, std::vector<std::string>> AwardAddresses() const;

  Catalog catalog_;
  std::unique_ptr<const AdoptionRules> rules_;
  InstanceTable table_;
  InstanceTable unsaved_;
  std::set<std::string> exempt_;  // by the rules, as of the catalog's version
  ServiceNames names_;
  std::map<std::string, std::map<std::string, Limit>>
      limits_;  // by service, and by each host that it has run on
  pb::Policy policy_;
  std::map<std::string, Host> hosts_;
  std::map<std::string, Service> services_;
  std::map<std::string, Micros> silences_;
  std::map<std::pair<HostId, ServiceId>, Micros> listed_at_;  // of the instances that were just listed
  std::set<std::string> changed_hosts_;
  std::set<std::string> changed_services_;
  std::string warning_;
  Micros next_warning_ = 0;
  bool hosts_are_due_ = true;
  bool is_first_ = true;
  Micros reviewed_all_at_ = 0;
};

}  // namespace ripplemap::controller
