#include <absl/time/time.h>

#include <CLI/App.hpp>
#include <memory>

#include "formats/netflow/decode/files.h"
#include "formats/netflow/decode/handshake.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

std::string JsonTime(const std::optional<Micros>& time) {
  if (!time) return "null";
  return absl::FormatTime("\"%Y-%m-%dT%H:%M:%E6SZ\"", absl::FromUnixMicros(*time), absl::UTCTimeZone());
}

// The keys that only some records have, each after a comma.
std::string OptionalKeys(const netflow::Flow& flow) {
  std::string keys;
  const auto add_end = [&](std::string_view key, const Address& address, uint16_t port) {
    keys += fmt::format(R"(,"{0}":"{1}","{0}_port":{2})", key, address.ToString(), port);
  };
  if (flow.translated_source != Address()) {
    add_end("post_nat_src", flow.translated_source,
            flow.translated_source_port != 0 ? flow.translated_source_port : flow.source_port);
  }
  if (flow.real_destination != flow.destination || flow.real_destination_port != flow.destination_port)
    add_end("post_nat_dst", flow.real_destination, flow.real_destination_port);
  if (flow.tcp_flags != 0) keys += fmt::format(R"(,"tcp_flags":{})", flow.tcp_flags & ~flow.added_flags);
  if (flow.reverse_tcp_flags)
    keys += fmt::format(R"(,"reverse_tcp_flags":{})", *flow.reverse_tcp_flags & ~flow.added_reverse_flags);
  if (flow.added_flags != 0 && (flow.tcp_flags & TH_SYN) != 0) keys += R"(,"established":true)";
  if (flow.unclear) keys += R"(,"doubt":"HANDSHAKE")";
  if (netflow::Refused(flow)) keys += R"(,"refused":true)";
  return keys;
}

void Print(const netflow::Flow& flow) {
  if (flow.protocol == netflow::kNotIp) return;
  fmt::print(
      R"({{"src":"{}","dst":"{}","src_port":{},"dst_port":{},"protocol":{},"start":{},"end":{},"sampling":{}{}}})"
      "\n",
      flow.source.ToString(), flow.destination.ToString(), flow.source_port, flow.destination_port,
      flow.protocol, JsonTime(flow.start), JsonTime(flow.end),
      flow.sampling == netflow::kUnknownSampling ? "null" : std::to_string(flow.sampling),
      OptionalKeys(flow));
}

void Decode(const std::vector<std::string>& files) {
  const netflow::DecodeReport report = netflow::DecodeFiles(files, Print);
  for (const std::string& note : report.notes) fmt::print(stderr, "{}\n", note);
  for (const std::string& why : report.left_out) fmt::print(stderr, "{}\n", why);
  if (!report.left_out.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void AddFlowsDecodeCommand(CLI::App& flows) {
  auto files = std::make_shared<std::vector<std::string>>();
  CLI::App* command =
      flows.add_subcommand("decode", "Print NetFlow v5, v9 or IPFIX records as lines of JSON");
  command->add_option("files", *files, "Raw messages or packet captures, in order")->required();
  command->callback([files] { Decode(*files); });
}

}  // namespace ripplemap
