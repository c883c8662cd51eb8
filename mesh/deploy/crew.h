#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <stop_token>
#include <string>
#include <vector>

#include "mesh/deploy/deployment.h"
#include "mesh/lab/program.h"
#include "plumbing/base/time.h"

namespace ripplemesh {

// After the clients have stopped, the time for their last calls to end.
inline constexpr ripplemap::Micros kSettleTime = 2 * ripplemap::kSecond;

// The programs of a deployment that run on this machine: all of them in a lab, or one real machine's share.
// Use it from one thread that outlives it. Methods throw Error.
class Crew {
 public:
  using Command = std::vector<std::string>;
  struct Options {
    std::filesystem::path cluster;  // from InitCluster
    std::filesystem::path scratch;  // for scripts
    std::filesystem::path logs;
    // Whether the host or node with this address is here.
    std::function<bool(const std::string& address)> is_here;
    // The command that runs `command` on the named host or node.
    std::function<Command(const std::string& machine, Command command)> on_machine;
    // The same for a process of the mesh, whose services listen on `ports`.
    std::function<Command(const std::string& host, const std::vector<uint16_t>& ports, Command command)>
        on_host;
  };
  struct Member {
    std::string role;     // a ClusterNode's, or agent, exporter, service, or client for one with no service
    std::string name;     // an agent has its host's, and a service or client its process's
    std::string machine;  // the host, or the node itself
    // Its config.yaml and data/ are here. Empty for exporters, services and clients.
    std::filesystem::path folder;
    Program program;
    std::vector<int> restarts;  // the exit code before each one by RestartEnded
  };

  // `deployment` must outlive it.
  Crew(const Deployment& deployment, Options options);
  ~Crew() { Stop(); }

  // The cluster's nodes, and the agents. Whatever records a host has the clock that the mesh gives it.
  void StartSystem();
  // The services, and clients that will run for `seconds`. Returns once all are ready, or if `give_up` says
  // so.
  void PrepareTraffic(double seconds, const std::function<bool()>& give_up);
  // Lets them begin at the Unix time `start`, sleeps until then, and counts CPU time from then. It starts
  // softflowd on each host that is `exported`.
  void StartTraffic(ripplemap::Micros start, const std::stop_token& stop = {});
  void StopTraffic();
  void Stop();

  std::list<Member>& members() { return members_; }
  // The node or the agent with this name.
  Member& Find(const std::string& name);
  // Kills a node or an agent and empties its disk.
  void Wipe(const std::string& name);
  // Stops a node or an agent, and starts this build's program in its place.
  void Upgrade(Member& member) const;
  // Starts each node or agent again that has ended by itself, as its systemd unit would.
  void RestartEnded();
  // Throws, quoting the log, if a program has ended by itself.
  void RequireNoCrash();

 private:
  void Launch(Member member);
  void StartExporter(size_t host);
  Command WithRecordClock(const Host& host, Command command) const;
  void SetStart(ripplemap::Micros start) const;
  void StopRoles(const std::vector<std::string>& roles);

  const Deployment& deployment_;
  Options options_;
  // See kStartFileVariable. Services and clients wait for its lock.
  std::filesystem::path start_file_;
  ripplemap::Descriptor start_lock_;
  std::list<Member> members_;
};

}  // namespace ripplemesh
