#include "mesh/run/flow_exporters.h"

#include <absl/strings/str_split.h>

#include <map>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/file.h"
#include "plumbing/config/config.h"
#include "plumbing/config/yaml.h"

namespace ripplemesh {
namespace {
namespace fs = std::filesystem;
namespace pb = ripplemap::pb;

constexpr uint32_t kDelaySeconds = 10;

template <typename Change>
void Reconfigure(Crew::Member& member, Change change) {
  member.program.Stop();
  pb::Config config = ripplemap::LoadConfig(member.folder / "config.yaml");
  change(config);
  ripplemap::WriteFile(member.folder / "config.yaml", ripplemap::ToYaml(config));
  member.program.Start();
}

// Has the site's first collector take its hosts' exports, and returns where.
std::string TakeExports(LiveMesh& live, uint32_t site) {
  const ClusterNode& collector = *std::ranges::find_if(live.deployment().nodes, [&](const ClusterNode& node) {
    return node.role == "collector" && node.site == site;
  });
  std::string listen = live.network().AddressOf(collector.name) + ":4739";
  Reconfigure(live.crew().Find(collector.name), [&](pb::Config& config) {
    pb::FlowExports& exports = *config.mutable_collector()->mutable_flow_exports();
    exports.set_listen(listen);
    const std::vector<Host>& hosts = live.deployment().mesh.hosts;
    for (size_t host = 0; host < hosts.size(); ++host) {
      if (!hosts[host].exported || hosts[host].site != site) continue;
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
  std::map<uint32_t, std::string> collectors;  // by site
  std::vector<ripplemap::Process> exporters;
  for (const Host& host : live.deployment().mesh.hosts) {
    if (!host.exported) continue;
    if (!collectors.contains(host.site)) collectors[host.site] = TakeExports(live, host.site);
    exporters.push_back(StartSoftflowd(host.name, collectors[host.site], out));
  }
  return exporters;
}

}  // namespace ripplemesh
