#include "clients/collector/flow_lines.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "formats/records/coarse_starts.h"
#include "formats/records/refusals.h"
#include "formats/records/resolve.h"
#include "formats/records/unanswered.h"

namespace ripplemap {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kDirections = {"outbound", "inbound", "local"};
constexpr std::array kKinds = {"connection", "trial", "pooled_request", "failure"};
constexpr std::array kSources = {"agent", "injector", "exporter"};
constexpr double kOddsScale = 65536;

template <typename Enum>
const char* NameOf(Enum value, const auto& names) {
  return names.at(static_cast<size_t>(value));
}

void AddStart(const Endpoints& ends, Micros start, const Coin& coin, Json& line) {
  line["src_port"] = ends.client_port;
  line["start"] = absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(start), absl::UTCTimeZone());
  if (!coin.flipped()) return;
  if (coin.odds == kOddsOfPulse) {
    line["pulse"] = {{"hold_us", coin.hold_us}, {"held_us", coin.held_us}};
    return;
  }
  line["trial"] = {{"odds", coin.odds / kOddsScale}, {"hold_us", coin.hold_us}, {"marked", coin.marked}};
}

void AddOwner(const Batch& batch, uint32_t number, Json& line) {
  if (number == 0) return;
  const OwnerRecord& owner = batch.owners.at(number - 1);
  line["owner"] = {{"unit", owner.unit}, {"container", owner.container}, {"command", owner.command}};
  if (!owner.pod.empty()) line["owner"]["pod"] = owner.pod;
  std::set<uint16_t> ports;
  for (const ListenerRecord& listener : owner.listeners) ports.insert(listener.port);
  if (!ports.empty()) line["owner"]["ports"] = ports;
}

class LineWriter {
 public:
  LineWriter(const BatchHeader& header, bool complete, const FlowLineOptions& options)
      : header_(header),
        complete_(complete),
        options_(options),
        reporter_(options.catalog == nullptr ? kNoHost : options.catalog->FindHost(header.piece.host)) {}

  // `details` adds the fields of the record's kind.
  template <typename Details>
  void Add(const char* kind, const Endpoints& ends, Direction direction, bool udp, const Details& details) {
    const Catalog* catalog = options_.catalog;
    const Parties parties =
        catalog == nullptr ? Parties{} : ResolveParties(*catalog, reporter_, ends, direction, udp);
    if (options_.service != kNoService && parties.service != options_.service &&
        !(options_.inherits && options_.inherits(parties.service, ends, direction, udp)))
      return;
    Json line = {{"kind", kind},
                 {"host", header_.piece.host},
                 {"direction", NameOf(direction, kDirections)},
                 {"src", ends.client.ToString()},
                 {"dst", ends.server.ToString()},
                 {"dst_port", ends.server_port}};
    details(line);
    if (parties.client != kNoHost) line["src_host"] = catalog->host(parties.client).name();
    if (parties.server != kNoHost) line["dst_host"] = catalog->host(parties.server).name();
    if (parties.service != kNoService) line["service"] = catalog->service(parties.service).name();
    if (catalog != nullptr && catalog->leases()) {
      const ServiceId caller = catalog->FindLessee(ends.client, reporter_);
      if (caller != kNoService) line["src_service"] = catalog->service(caller).name();
      if (!catalog->WhyUnvouched(parties.service).empty() || !catalog->WhyUnvouched(caller).empty() ||
          catalog->IsUnheardOn(parties.service, parties.server) ||
          catalog->IsUnheardOn(caller, parties.client))
        line["unvouched"] = true;
    }
    line["source"] = NameOf(header_.source, kSources);
    line["span"] = header_.piece.span;
    line["boot"] = fmt::format("{:016x}", header_.piece.boot);
    line["batch"] = header_.index;
    line["complete"] = complete_;
    text_.append(line.dump(-1, ' ', false, Json::error_handler_t::replace)).push_back('\n');
  }

  std::string Finish() && { return std::move(text_); }

 private:
  const BatchHeader& header_;
  const bool complete_;
  const FlowLineOptions& options_;
  const HostId reporter_;
  std::string text_;
};

}  // namespace

std::string FlowLines(const Batch& batch, bool complete, const FlowLineOptions& options) {
  LineWriter out(batch.header, complete, options);
  const Unanswered unanswered(std::span(&batch, 1));
  const bool coarse = HasCoarseStarts(batch);
  for (const FlowRecord& flow : batch.flows) {
    if (coarse && !flow.refused && !options.everything) continue;
    out.Add(NameOf(flow.kind, kKinds), flow.ends, flow.direction, false, [&](Json& line) {
      AddStart(flow.ends, flow.start, flow.coin, line);
      line["duration_us"] = flow.duration_us == FlowRecord::kStillOpen ? Json() : Json(flow.duration_us);
      if (coarse) line["coarse"] = true;
      const bool opening = batch.header.source == Source::kAgent && IsOpening(flow);
      if (flow.refused && !opening) line["refused"] = true;
      if (opening || unanswered.MayHave(flow)) line["doubt"] = "HANDSHAKE";
    });
  }
  if (!options.everything) return std::move(out).Finish();
  for (const ChannelRecord& channel : batch.channels) {
    const Direction direction = channel.inbound ? Direction::kInbound : Direction::kOutbound;
    // An agent lists no message of a flow whose beginning it missed, and records it both ways.
    const char* kind = !channel.udp ? "channel" : channel.recorded_until == 0 ? "undirected" : "udp";
    out.Add(kind, {channel.client, channel.server, 0, channel.server_port}, direction, channel.udp,
            [&](Json& line) {
              if (channel.udp) line["count"] = channel.request_count;
              line["requests"] = channel.request_count;
              line["trials"] = channel.trials.size();
              line["marks"] =
                  std::ranges::count_if(channel.trials, [](const Trial& trial) { return trial.coin.marked; });
              AddOwner(batch, channel.owner, line);
            });
  }
  for (const ReplyRecord& reply : batch.replies) {
    out.Add(reply.swap ? "swap" : "reply_trial", reply.ends, Direction::kInbound, false, [&](Json& line) {
      AddStart(reply.ends, reply.start, reply.coin, line);
      line[reply.swap ? "request_after_us" : "reply_after_us"] = reply.reply_after_us;
    });
  }
  for (const CensusRecord& entry : batch.census) {
    if (Unanswered::IsMark(entry) || CountsFailures(entry, batch.header.source)) continue;
    out.Add(entry.udp ? "udp" : "open", {entry.client, entry.server, 0, entry.server_port}, entry.direction,
            entry.udp, [&](Json& line) {
              line["count"] = entry.count;
              if (entry.doubt != Doubt::kConfirmed)
                line["doubt"] = entry.doubt == Doubt::kHandshake ? "HANDSHAKE" : "DIRECTION";
              AddOwner(batch, entry.owner, line);
            });
  }
  return std::move(out).Finish();
}

}  // namespace ripplemap
