#include "mesh/deploy/crew.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "mesh/deploy/scripts.h"
#include "mesh/record_clock/settings.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "roles/cluster/setup.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::Error;
using ripplemap::Micros;

constexpr size_t kQuotedLogBytes = 1000;
constexpr Micros kPollPeriod = 20 * ripplemap::kMillisecond;

Crew::Command Serve(const Deployment& deployment, const fs::path& folder) {
  return {deployment.FirstProgram(), "serve", folder / "config.yaml"};
}

}  // namespace

Crew::Crew(const Deployment& deployment, Options options)
    : deployment_(deployment), options_(std::move(options)), start_file_(options_.scratch / "start") {
  fs::create_directories(options_.scratch);
  fs::create_directories(options_.logs);
  start_lock_ = ripplemap::OpenFile(start_file_, O_WRONLY | O_CREAT);
  ripplemap::CheckSystem(flock(start_lock_.get(), LOCK_EX), start_file_.native());
  SetStart(0);
}

void Crew::StartSystem() {
  const auto serve = [&](const std::string& role, const std::string& name, const fs::path& folder,
                         Command command) {
    Program program(
        {.arguments = options_.on_machine(name, std::move(command)), .log = options_.logs / (name + ".log")});
    Launch({role, name, name, folder, std::move(program)});
  };
  for (const ClusterNode& node : deployment_.nodes) {
    const fs::path folder = ripplemap::NodeConfigFile(options_.cluster, node.name).parent_path();
    if (options_.is_here(node.address)) serve(node.role, node.name, folder, Serve(deployment_, folder));
  }
  for (size_t i = 0; i < deployment_.mesh.hosts.size(); ++i) {
    if (!options_.is_here(deployment_.host_addresses[i])) continue;
    const Host& host = deployment_.mesh.hosts[i];
    if (!host.agent) continue;
    const fs::path folder = ripplemap::AgentConfigFile(options_.cluster, host.name).parent_path();
    const Command agent = Serve(deployment_, folder);
    serve("agent", host.name, folder, host.exported ? agent : WithRecordClock(host, agent));
  }
}

// Its stamps have steps of 1 ms. It reads packets only once 1,500 or so have gathered, so if it ran before
// the traffic, its first records would be late, and the collector would wait that long for all later ones.
void Crew::StartExporter(size_t host) {
  const Host& recorded = deployment_.mesh.hosts[host];
  const std::string name = "softflowd-" + recorded.name;
  Command command = absl::StrSplit(
      fmt::format("softflowd -d -N -i any -n {}:{} -v 10 -A milli -m 200000 -t tcp.fin=1 -t tcp.rst=1 "
                  "-t maxlife=5 -t expint=1 -c",
                  deployment_.CollectorOf(host).address, kExportPort),
      ' ');
  command.push_back(options_.scratch / fmt::format("{}.control", host));
  Program program({.arguments = options_.on_machine(recorded.name, WithRecordClock(recorded, command)),
                   .log = options_.logs / (name + ".log")});
  Launch({"exporter", name, recorded.name, {}, std::move(program)});
}

void Crew::PrepareTraffic(double seconds, const std::function<bool()>& give_up) {
  const size_t hosts_here = std::ranges::count_if(deployment_.host_addresses, options_.is_here);
  for (const auto& [name, host, script] : ScriptsFor(deployment_, seconds, hosts_here)) {
    if (give_up()) return;
    if (!options_.is_here(deployment_.host_addresses[host])) continue;
    const fs::path file = options_.scratch / fmt::format("{}.script", members_.size());
    WriteScript(script, file);
    const std::string& machine = deployment_.mesh.hosts[host].name;
    // These processes stand for machines of their own, whose timing other work would not disturb.
    const Command command = {"nice", "-n", "-10", SiblingFile("ripplemesh-process"), file, start_file_};
    std::vector<uint16_t> ports;
    for (const ScriptInstance& instance : script.instances) ports.push_back(instance.port);
    Program program({.arguments = options_.on_host(machine, ports, command),
                     .log = fs::path(file).replace_extension(".log")});
    Launch({ports.empty() ? "client" : "service", name, machine, {}, std::move(program)});
  }
  for (const Member& member : members_) {
    while (member.folder.empty() && fs::is_empty(member.program.log()) && !give_up()) {
      RequireNoCrash();
      ripplemap::SleepFor(kPollPeriod);
    }
  }
}

void Crew::StartTraffic(Micros start, const std::stop_token& stop) {
  SetStart(start);
  flock(start_lock_.get(), LOCK_UN);
  ripplemap::SleepFor(start - ripplemap::SystemClock().Now(), stop);
  for (size_t i = 0; i < deployment_.mesh.hosts.size(); ++i) {
    if (deployment_.mesh.hosts[i].exported && options_.is_here(deployment_.host_addresses[i]))
      StartExporter(i);
  }
  RequireNoCrash();
  for (Member& member : members_) member.program.RestartCpuCount();
}

void Crew::StopTraffic() {
  constexpr Micros kDrain = 300 * ripplemap::kMillisecond;  // or calls under way would count as failed
  StopRoles({"client"});
  ripplemap::SleepFor(kDrain);
  StopRoles({"service"});
}

void Crew::Stop() {
  StopTraffic();
  StopRoles({"agent", "exporter", "detector", "controller"});
  StopRoles({"collector", "etcd"});
}

Crew::Member& Crew::Find(const std::string& name) {
  for (Member& member : members_) {
    if (member.name == name && !member.folder.empty()) return member;
  }
  throw Error("no node or agent named {} runs here", name);
}

void Crew::Wipe(const std::string& name) {
  Member& member = Find(name);
  member.program.Kill();
  fs::remove_all(member.folder / "data");
}

void Crew::Upgrade(Member& member) const {
  member.program.Stop();
  member.program.ReplaceArgument(deployment_.FirstProgram(), SiblingFile("ripplemap"));
  member.program.Start();
}

void Crew::RestartEnded() {
  for (Member& member : members_) {
    const std::optional<int> code = member.program.Crashed();
    if (!code || member.folder.empty()) continue;
    member.restarts.push_back(*code);
    member.program.Start();
  }
}

void Crew::RequireNoCrash() {
  for (Member& member : members_) {
    const std::optional<int> code = member.program.Crashed();
    if (!code) continue;
    const std::string log = ripplemap::ReadFile(member.program.log());
    throw Error("{} {} ended with code {}:\n{}", member.role, member.name, *code,
                log.substr(log.size() - std::min(log.size(), kQuotedLogBytes)));
  }
}

void Crew::Launch(Member member) { members_.emplace_back(std::move(member)).program.Start(); }

Crew::Command Crew::WithRecordClock(const Host& host, Command command) const {
  std::string clock =
      fmt::format("{} {} {}", host.timestamp_resolution_us, host.clock.offset_ms, host.clock.drift_ppm);
  for (const RecordClock::Jump& jump : host.clock.steps)
    clock += fmt::format(" {} {}", jump.at_s, jump.by_ms);
  command.insert(command.begin(), {"env", "LD_PRELOAD=" + SiblingFile(kClockLibrary).string(),
                                   fmt::format("{}={}", kClockVariable, clock),
                                   fmt::format("{}={}", kStartFileVariable, start_file_.string())});
  return command;
}

void Crew::SetStart(Micros start) const {
  ripplemap::CheckSystem(pwrite(start_lock_.get(), &start, sizeof start, 0),
                         "cannot note when the traffic starts");
}

void Crew::StopRoles(const std::vector<std::string>& roles) {
  for (const auto step : {&Program::AskToStop, &Program::Stop}) {
    for (Member& member : members_) {
      if (std::ranges::find(roles, member.role) != roles.end()) (member.program.*step)();
    }
  }
}

}  // namespace ripplemesh
