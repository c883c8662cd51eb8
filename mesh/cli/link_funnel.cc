#include "mesh/cli/link_funnel.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

namespace ripplemesh {

using namespace ripplemap;

void LinkFunnel::Add(const Catalog& catalog, const HostSpan& span) {
  const auto name_of = [&](uint32_t place) {
    const Owner& owner = span.owners[place];
    return owner.services.size() == 1 ? catalog.service(owner.services[0]).name() : "[" + owner.name + "]";
  };
  absl::flat_hash_set<uint32_t> tried;
  absl::flat_hash_set<uint32_t> marked;
  for (const ReplyTrial& trial : span.reply_trials) {
    tried.insert(trial.name);
    if (trial.coin.marked) marked.insert(trial.name);
  }
  absl::flat_hash_map<uint32_t, Counts*> replies;
  absl::flat_hash_set<uint32_t> answers;
  for (const Channel& channel : span.channels) {
    for (const Message& message : channel.inbound ? channel.replies : channel.requests)
      answers.insert(message.name);
    if (channel.inbound) continue;
    Counts& counts = pairs_[{name_of(channel.owner), catalog.service(channel.service).name()}];
    for (const Message& reply : channel.replies) {
      replies[reply.name] = &counts;
      ++counts.replies;
      counts.followed += reply.at < span.owners[channel.owner].followed_until ? 1 : 0;
      counts.trials += tried.count(reply.name);
      counts.marks += marked.count(reply.name);
    }
  }
  for (const CallTrace& row : span.traces) {
    const auto reply = replies.find(row.reply);
    Counts& counts = row.call == Carrier::kUnix
                         ? pairs_[{name_of(row.owner), "unix:" + name_of(row.unix_server)}]
                     : reply != replies.end() ? *reply->second
                                              : pairs_[{name_of(row.owner), "(no recorded reply)"}];
    ++counts.rows;
    counts.answered += row.request == Carrier::kUnix || answers.contains(row.answer) ? 1 : 0;
    counts.closed += row.closed ? 1 : 0;
    counts.deliveries += row.request == Carrier::kDelivery ? 1 : 0;
    ++counts.witnesses[row.witness];
    counts.marked_rows += marked.count(row.reply);
  }
}

std::string LinkFunnel::Table() const {
  constexpr const char* kLine =
      "{:36} {:>8} {:>8} {:>8} {:>8} {:>6} {:>8} {:>7} {:>6} {:>8} {:>7} {:>6} {:>8}\n";
  std::string table = fmt::format(kLine, "call", "replies", "followed", "rows", "answered", "closed",
                                  "delivery", "ignored", "linked", "released", "trials", "marks", "with row");
  for (auto [pair, counts] : pairs_) {
    const auto share = [rows = counts.rows](uint64_t count) {
      return rows == 0 ? "-" : fmt::format("{}%", 100 * count / rows);
    };
    table += fmt::format(
        kLine, pair.first + " > " + pair.second, counts.replies, counts.followed, counts.rows,
        share(counts.answered), share(counts.closed), share(counts.deliveries),
        share(counts.witnesses[Witness::kIgnored]), share(counts.witnesses[Witness::kLinked]),
        share(counts.witnesses[Witness::kReleased]), counts.trials, counts.marks, counts.marked_rows);
  }
  return table;
}

}  // namespace ripplemesh
