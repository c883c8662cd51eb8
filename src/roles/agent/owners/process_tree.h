#pragma once

#include <compare>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "formats/records/batch.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/owners/workload.h"

namespace ripplemap {

using Listeners = std::set<ListenerRecord>;

// A socket, and another name by which clients reach it.
using Alias = std::pair<ListenerRecord, ListenerRecord>;

// A server that closes its listener, or loses a name to another, still finishes its requests.
inline constexpr Micros kDrainTime = 3 * kSpanLength;

// Whether a packet for `socket` could be for `listener`.
bool Covers(const ListenerRecord& listener, const ListenerRecord& socket);

// What a look at a running process shows.
struct ProcessView {
  std::string command;
  uint32_t file_count = 0;
  Listeners listeners;
  Listeners served;                   // the local ends of the connections that it has accepted
  Listeners reusable;                 // the listeners that SO_REUSEPORT lets another process bind too
  bool takes_datagrams = false;       // a flow has begun with a datagram to one of its listeners
  std::set<uint16_t> idle_udp_ports;  // bound, but no flow has begun so. Ephemeral ones are left out
  Listeners unused;                   // those of their sockets that have never received anything
  bool listens_on_unix = false;
  std::vector<uint32_t>
      connections;  // the inode numbers of its sockets that have called, or have a loopback client
  std::vector<ProcessId> children;  // those that run another program, in its cgroup
};

// The processes that have sent packets or listen, with their ancestors, and the rules that say whose calls
// theirs are. docs/catalog.md has the main rules, to which there are three exceptions:
//
// - A forked worker that takes its requests only on a Unix socket is its own owner, since its server may have
//   several pools.
// - A helper is its own owner if it runs in another cgroup or a login session, or if its parent also started
//   another server.
// - A process that was given its listener, as with socket activation, has that port from its first answer on.
//
// Times are monotonic. Not thread-safe.
class ProcessTree {
 public:
  // A program that a service starts works for that service only if it ends this soon.
  static constexpr Micros kHelperLife = 10 * kSecond;

  // Gives the process's listeners in one network namespace, or nothing if it has ended.
  using Inspect = std::function<std::optional<ProcessView>(const ProcessId&, uint64_t network)>;
  struct Process;
  // A process stays in the tree while there is a handle to it or to a descendant.
  using Handle = std::shared_ptr<Process>;
  struct Owner {
    std::string command;
    Listeners listeners;
    Listeners names;                               // those of them that are only redirected to it
    std::map<ListenerRecord, Micros> answered_at;  // when a listener on every address last did so at each
    // The rest is for telling workloads apart.
    Handle server;        // the ancestor that it works for, if any
    std::string program;  // as in Invocation; empty unless this process has answered, or opened a listener
    std::set<uint16_t> idle_udp_ports;  // as in ProcessView, if it has kept them for a while
    Listeners unused;                   // the same
    bool takes_datagrams = false;
    bool answered = false;
    bool is_main = false;  // of its cgroup
  };

  explicit ProcessTree(Inspect inspect) : inspect_(std::move(inspect)) {}

  // `lineage` is a process, its parent and so on, as they were at `now`. If it sent a reply, `answered` is
  // its socket and the name under which that left the host.
  Handle Add(std::span<const ProcessFacts> lineage, uint64_t network, const std::optional<Alias>& answered,
             Micros now, const Invocation& invocation = {});
  // Nothing if it is in doubt. The answer can change as more becomes known.
  std::optional<Owner> OwnerOf(const Handle& process, Micros now) { return Resolve(*process, now); }
  // As in ProcessView, without those that its parent has too.
  static std::vector<uint32_t> ConnectionsOf(const Handle& process);
  // Of `process`, which works for `server`. It has no container.
  static Launch LaunchOf(const Handle& process, const Handle& server);
  // When it was last known to run.
  static Micros LastAlive(const Handle& process);
  static bool HasEnded(const Handle& process);
  // Looks again, unless it has just done so.
  bool IsRunning(const Handle& process, Micros now);
  // Forgets what has ended.
  void Prune();

 private:
  struct Key {
    uint64_t task, started_ns, execs, cgroup, network;
    friend auto operator<=>(const Key&, const Key&) = default;
  };

  std::optional<Owner> Resolve(Process& process, Micros now);
  void Look(Process& process, Micros now);
  void NoteListener(Process& process, const ListenerRecord& listener, Micros now);
  void NoteAnswer(Process& process, const Alias& answered, Micros now);
  // Returns how many files it looked at.
  uint32_t LookAtChildren(Process& process, std::span<const ProcessId> children, Micros now);
  void ForgetLostNames(Process& process, Micros now) const;
  bool IsOnlyAnsweredByOthers(const Process& process, const ListenerRecord& listener) const;

  Inspect inspect_;
  std::map<Key, std::weak_ptr<Process>> processes_;
  // By network and port, the sockets that running processes have answered from, with their executables.
  std::map<std::pair<uint64_t, uint16_t>, std::set<std::pair<ListenerRecord, uint64_t>>> answers_;
  // By network, each name that some process has as an alias, with the socket that last answered under it.
  std::map<std::pair<uint64_t, ListenerRecord>, ListenerRecord> sockets_by_name_;
};

}  // namespace ripplemap
