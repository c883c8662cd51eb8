#include "mesh/run/flow_exporters.h"

#include <absl/strings/str_split.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/file.h"
#include "plumbing/config/config.h"
#include "plumbing/config/yaml.h"

namespace ripplemesh {
namespace {
namespace fs = std::filesystem;
namespace pb = ripplemap::pb;

constexpr const char* kCollector = "rm-collector-1";
constexpr uint32_t kDelaySeconds = 10;

template <typename Change>
void Reconfigure(Crew::Member& member, Change change) {
  member.program.Stop();
  pb::Config config = ripplemap::LoadConfig(member.folder / "config.yaml");
  change(config);
  ripplemap::WriteFile(member.folder / "config.yaml", ripplemap::ToYaml(config));
  member.program.Start();
}

std::string TakeExports(LiveMesh& live) {
  std::string listen = live.network().AddressOf(kCollector) + ":4739";
  Reconfigure(live.crew().Find(kCollector), [&](pb::Config& config) {
    pb::FlowExports& exports = *config.mutable_collector()->mutable_flow_exports();
    exports.set_listen(listen);
    for (size_t host = 0; host < live.deployment().mesh.hosts.size(); ++host) {
      if (!live.deployment().mesh.hosts[host].exported) continue;
      pb::FlowExports::Exporter& exporter = *exports.add_exporters();
      exporter.set_address(live.deployment().host_addresses[host]);
      exporter.set_delay_seconds(kDelaySeconds);
    }
  });
  return listen;
}

ripplemap::Process StartSoftflowd(const std::string& host, const std::string& collector,
                                  const fs::path& out) {
  const std::vector<std::string> command = absl::StrSplit(
      fmt::format(
          "softflowd -d -N -i any -n {} -v 10 -A milli -m 200000 -t tcp.fin=1 -t tcp.rst=1 -t maxlife=5 "
          "-t expint=1 -c /run/{}.ctl",
          collector, host),
      ' ');
  return ripplemap::Process(
      {.arguments = CommandInNode(host, command), .log = out / "logs" / ("softflowd-" + host + ".log")});
}

}  // namespace

std::vector<ripplemap::Process> RecordWithSoftflowd(LiveMesh& live, const fs::path& out) {
  const std::string collector = TakeExports(live);
  std::vector<ripplemap::Process> exporters;
  for (const Host& host : live.deployment().mesh.hosts) {
    if (host.exported) exporters.push_back(StartSoftflowd(host.name, collector, out));
  }
  return exporters;
}

}  // namespace ripplemesh
