#include "mesh/bench/nfcapd.h"

#include <atomic>

#include "mesh/bench/ipfix.h"
#include "mesh/bench/testbed.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr size_t kMostFlows = 2'000'000;
constexpr size_t kSenders = 2;

}  // namespace

std::vector<std::string> IpfixDataSets(const std::vector<Batch>& hosts) {
  std::vector<std::string> sets;
  std::string records;
  size_t count = 0;
  for (const Batch& host : hosts) {
    for (const FlowRecord& flow : host.flows) {
      records += IpfixSender::Encode(flow);
      if (++count % kFlowsPerDatagram == 0) sets.push_back(std::exchange(records, {}));
    }
    if (count >= kMostFlows) break;
  }
  if (sets.empty()) throw Error("there are too few flows to fill a datagram");
  return sets;
}

nlohmann::ordered_json MeasureNfcapd(const std::function<uint64_t(uint16_t port)>& send) {
  const TemporaryFolder folder;
  const std::filesystem::path flows = folder.path() / "flows";
  std::filesystem::create_directory(flows);
  const uint16_t port = FreePorts(1)[0];
  Process nfcapd({.arguments = {"nfcapd", "-b", "127.0.0.1", "-p", std::to_string(port), "-w", flows, "-y",
                                "-B", "16777216"},
                  .log = folder.path() / "log"});
  SleepFor(kSecond);

  const auto sent = static_cast<double>(send(port));
  SleepFor(kSecond);
  const double cpu_seconds = UsageOf(nfcapd.pid()).cpu_seconds;
  nfcapd.Stop();

  const std::string summary = RunProgram({"nfdump", "-I", "-R", flows});
  const std::string_view label = "Flows: ";
  const size_t at = summary.find(label);
  if (at == std::string::npos) throw Error("nfdump counted no flows: {}", summary);
  const double stored = std::stod(summary.substr(at + label.size()));
  uint64_t bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(flows)) bytes += file.file_size();
  return {{"records_per_cpu_s", stored / cpu_seconds},
          {"bytes_per_record", static_cast<double>(bytes) / stored},
          {"share_stored", stored / sent}};
}

nlohmann::ordered_json SaturateNfcapd(const std::vector<std::string>& sets, int seconds) {
  return MeasureNfcapd([&](uint16_t port) {
    const Micros deadline = SystemClock().Steady() + seconds * kSecond;
    std::atomic<uint64_t> sent = 0;
    InParallel(kSenders, kSenders, [&](size_t number) {
      IpfixSender sender(port, number);
      for (size_t i = 0; SystemClock().Steady() < deadline; ++i) sender.Send(sets[i % sets.size()]);
      sent += sender.sent();
    });
    return sent.load();
  });
}

}  // namespace ripplemesh::bench
