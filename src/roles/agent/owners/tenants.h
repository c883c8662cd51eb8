#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <future>
#include <map>
#include <set>
#include <vector>

#include "formats/records/batch.h"
#include "proto/collector.pb.h"
#include "proto/plan.pb.h"
#include "roles/agent/owners/workload.h"

namespace ripplemap {

// Remembers which workload has each of the host's listed sockets. The first to answer at one is its tenant.
// Any other is a stranger there, until the catalog names it as the service or gives the socket to another.
// A bare port has one tenant for TCP and UDP together.
// A command line that two services have names neither, so then the way in which it was started must fit too.
// Not thread-safe.
class Tenants {
 public:
  struct Candidate {
    const OwnerRecord& owner;
    Workload workload;
    bool answered = false;
    bool running = false;
    bool takes_datagrams = false;  // or else its UDP sockets may be a client's
  };
  // Where another service has the same command line.
  enum class Namesake { kNone, kHere, kElsewhere };
  // What a candidate is to one service whose socket it has.
  struct Standing {
    ServiceId service = kNoService;
    ListenerRecord socket;
    bool stranger = false;
    Namesake namesake = Namesake::kNone;  // if that alone makes it a stranger
  };

  // Reads what `file` has, and keeps it up to date. With no file, it starts afresh and saves nothing.
  // Throws Unreadable.
  explicit Tenants(std::filesystem::path file = {});

  // Forgets the sockets that are no longer their service's. Throws Error if one is malformed.
  void SetPlan(const pb::HostPlan& plan, Micros now);
  // Also takes the candidate as the tenant of those that have none. `now` is monotonic.
  std::vector<Standing> Judge(const Candidate& candidate, Micros now);
  // For a server that has sent nothing, and so can't be told from others yet. It keeps its bare TCP
  // ports from another program that has them for UDP.
  void Reserve(const OwnerRecord& owner, Micros now);
  // The listed sockets at whose very address this workload has answered, in this run or an earlier one.
  std::set<ListenerRecord> SocketsOf(const Workload& workload) const;
  // Whether a tenant has answered for the service, so that it is known when that one is missing.
  bool Knows(ServiceId service) const;
  // The leader answers with HostPlan.namesakes.
  void ReportCommands(pb::AgentHealth& health) const;
  // Begins to write any news. Throws Error if the last write failed, and then tries again at the next call.
  void Save();

 private:
  struct Socket {
    ServiceId service = kNoService;
    ListenerRecord listed;
    bool is_hosts = false;  // a socket on every address covers it
    bool bare = false;      // its entry names no protocol
    std::vector<Workload> tenants;
    bool answered = false;  // or else the tenant only holds it, as a supervisor may
    bool exact = false;     // the tenant is bound to this very address
    Micros new_until = 0;   // the tenant has only just been found
    OwnerRecord reserved_for;
    Micros reserved_until = 0;  // as in Reserve()
    Micros namesake_until = 0;  // as in HostPlan.namesakes
    // It has just come from another service, whose workload may have yet to leave.
    std::vector<Workload> leaving;
    Micros leaving_until = 0;
  };

  struct Applicant : Candidate {
    // The sockets that it doesn't have. With two services' it is an owner that they share, and proves no
    // call.
    std::vector<const Socket*> others;
  };

  void Load(const std::string& text);
  void Index();
  // For a candidate whose name fits that tenant of the socket.
  Namesake NamesakeOf(const Applicant& candidate, const Socket& socket, const Workload& tenant) const;
  // Of the socket's service, by any of its sockets.
  Standing Recognise(const Applicant& candidate, const Socket& socket) const;
  bool HasTcpTenant(ServiceId service, Micros now) const;
  // The other protocol's half of a bare port, at each of its addresses.
  std::vector<Socket*> TwinsOf(const Socket& socket) const;
  static bool IsAt(const ListenerRecord& listener, const Socket& socket);
  void EvictNeighbours();
  void Remember(const Workload& workload, Socket& socket);
  Standing Admit(const Applicant& candidate, bool exact, Socket& socket, Micros now);

  std::filesystem::path file_;
  std::multimap<ServiceId, Socket> sockets_;
  absl::flat_hash_map<uint16_t, std::vector<Socket*>> by_port_;
  std::map<ServiceId, pb::Catalog::Program> programs_;
  std::future<void> writing_;
  bool unsaved_ = false;
};

}  // namespace ripplemap
