#include "mesh/score/report.h"

#include <fmt/ranges.h>

#include <map>
#include <utility>

#include "mesh/model/field.h"
#include "mesh/score/missing.h"

namespace ripplemesh {
namespace {

std::string Text(const Share& share) {
  if (share.whole == 0) return "0 of 0";
  return fmt::format("{} of {} ({:.1f}%)", share.part, share.whole, 100 * share.value());
}

Json RecallJson(const Share& share) {
  return {{"found", share.part}, {"true", share.whole}, {"recall", share.value()}};
}

Json RecallJson(const Share& all, const Share& own) {
  Json json = RecallJson(all);
  json["own_owner"] = RecallJson(own);
  json["shared_owner"] = RecallJson(all - own);
  return json;
}

Json Traits(const Mesh& mesh, const CallEdge& edge) {
  Json predecessors = Json::array();
  for (const uint32_t service : edge.place.predecessors) predecessors.push_back(mesh.services[service].name);
  return {{"caller_instance_per_s", edge.caller_instance_requests},
          {"calls_per_s", edge.requests},
          {"calls_per_request", edge.calls_per_request},
          {"reuse", edge.requests > 0 ? 1 - edge.connections / edge.requests : 0},
          {"lag_ms", edge.lag.median_ms},
          {"lag_spread_ms", edge.lag.spread_ms},
          {"own_work_ms", edge.place.own_work_ms},
          {"position", edge.place.position},
          {"predecessors", predecessors},
          {"shared_owner", !edge.own_owner},
          {"caller_multiplexed", edge.caller_multiplexed},
          {"callee_multiplexed", edge.callee_multiplexed},
          {"after_reply", edge.place.after_reply},
          {"not_waited", !edge.place.awaited}};
}

std::string MissLine(const Mesh& mesh, const Miss& miss) {
  std::string line = fmt::format("missed {} -> {}{}", mesh.services[miss.edge.from].name,
                                 mesh.services[miss.edge.to].name, miss.edge.due ? " due" : "");
  const Json traits = Traits(mesh, miss.edge);
  for (const auto& [name, value] : traits.items()) {
    if (value == false || value.empty()) continue;
    const std::string text =
        value.is_number_float() ? fmt::format("{:.4g}", value.get<double>()) : value.dump();
    line += fmt::format(" {}={}", name, text);
  }
  return line + (miss.reason.empty() ? "\n" : fmt::format(" ({})\n", miss.reason));
}

std::string GainsText(const MapScore& score) {
  const GainScore& gains = score.gains;
  if (gains.pairs.empty()) return "";
  std::string text;
  for (size_t i = 0; i < kLeastGains.size(); ++i) {
    text += fmt::format("depends, gain from {}:  {}; direct {}, indirect {}\n", kLeastGains[i],
                        Text(gains.Recall(i)), Text(gains.direct[i]), Text(gains.indirect[i]));
  }
  return text + fmt::format(
                    "gains:                   median error {:.1f}%, median width {:.2f} of the gain, "
                    "{} in their intervals\n"
                    "by blocked workers:      {}\n",
                    100 * gains.median_error, gains.median_width, Text(gains.covered),
                    score.by_blocked_workers);
}

Json GainsJson(const MapScore& score) {
  const GainScore& gains = score.gains;
  Json by_gain = Json::array();
  for (size_t i = 0; i < kLeastGains.size(); ++i) {
    by_gain.push_back({{"least_gain", kLeastGains[i]},
                       {"direct", RecallJson(gains.direct[i])},
                       {"indirect", RecallJson(gains.indirect[i])}});
    by_gain.back().update(RecallJson(gains.Recall(i)));
  }
  return {{"by_gain", by_gain},
          {"median_error", gains.median_error},
          {"median_width", gains.median_width},
          {"covered", gains.covered.value()},
          {"by_blocked_workers", score.by_blocked_workers}};
}

std::string GainLine(const Mesh& mesh, const GainScore::Pair& pair) {
  return fmt::format(
      "gain {} -> {} {} {:.3f} {}\n", mesh.services[pair.from].name, mesh.services[pair.to].name,
      pair.direct ? "direct" : "indirect", pair.gain,
      pair.published ? fmt::format("found {:.3f}", fmt::join(*pair.published, " ")) : "missed");
}

void AddLists(const Mesh& mesh, const MapScore& score, Json& json) {
  Json& wrong = json["wrong"] = Json::array();
  for (const WrongClaim& claim : score.wrong) {
    wrong.push_back({{"from", claim.edge.from()},
                     {"to", claim.edge.to()},
                     {"kind", claim.edge.kind()},
                     {"experiment", claim.edge.experiment()},
                     {"statistic", claim.edge.statistic()},
                     {"stale", claim.stale},
                     {"ties", claim.ties}});
  }
  Json& missed = json["missed"] = Json::array();
  for (const Miss& miss : score.misses) {
    missed.push_back({{"from", mesh.services[miss.edge.from].name},
                      {"to", mesh.services[miss.edge.to].name},
                      {"due", miss.edge.due},
                      {"reason", miss.reason}});
    missed.back().update(Traits(mesh, miss.edge));
  }
}

}  // namespace

std::string FormatScore(const MapScore& score) {
  constexpr std::string_view kRow = "{:<11}{:<27}{:<27}{:<23}{:<20}{}\n";
  std::string text = fmt::format(kRow, "kind", "recall", "with an owner of its own", "with a shared owner",
                                 "false of published", "stale");
  const auto add_row = [&](std::string_view name, Share all, Share own, const auto& wrong,
                           const auto& stale) {
    text += fmt::format(kRow, name, Text(all), Text(own), Text(all - own), wrong, stale);
  };
  add_row("due calls", score.due_recall, score.own_due_recall, "-", "-");
  for (const Kind kind : kKinds) {
    const MapScore::OfKind& row = score.kinds[kind];
    if (kind == kDrives && row.false_claims.whole == 0) continue;
    add_row(kKindNames[kind], row.recall, row.own_recall,
            fmt::format("{} of {}", row.false_claims.part, row.false_claims.whole), row.stale);
  }
  text += fmt::format("\nindirect reaches found:  {}\n", Text(score.indirect_recall));
  text += fmt::format("decoys published:        {} of {}\n", score.decoys.part, score.decoys.whole);
  if (const size_t drives = score.kinds[kDrives].recall.part + score.drives_by_workers; drives > 0) {
    text += fmt::format("due, as calls or drives: {}\n", Text(score.due_driven));
    if (const Share& exported = score.exported_due_driven; exported.whole < score.due_driven.whole)
      text += fmt::format("  by flow records alone: {}\n", Text(exported));
    text += fmt::format(
        "sound drives:            {}, of which {} are calls, and {} come only by shared workers\n", drives,
        score.drives_of_calls, score.drives_by_workers);
  }
  return text + GainsText(score);
}

std::string FormatDetails(const Scorer& scorer, const MapScore& score) {
  std::string text;
  for (const Miss& miss : score.misses) text += MissLine(scorer.mesh(), miss);
  for (const GainScore::Pair& pair : score.gains.pairs) text += GainLine(scorer.mesh(), pair);
  for (const auto& [kind, edge, stale, ties] : score.wrong) {
    text += fmt::format("{} {} {} {} experiment={} statistic={:.1f} [{}]\n", stale ? "stale" : "false",
                        edge.from(), edge.kind(), edge.to(), edge.experiment(), edge.statistic(),
                        fmt::join(ties, "; "));
  }
  return text + "\n" + FormatMissing(scorer, score);
}

std::string FormatMissing(const Scorer& scorer, const MapScore& score) {
  constexpr std::string_view kRow = "  {:<22}{:<28}{}\n";
  std::string text = fmt::format(kRow, "", "due calls missing", "all calls missing");
  std::string_view trait;
  for (const MissingClass& each : ClassifyMissing(scorer.call_edges(), score.misses)) {
    if (std::exchange(trait, each.trait) != each.trait) text += fmt::format("{}\n", trait);
    text += fmt::format(kRow, each.value, Text(each.due), Text(each.all));
  }
  std::map<std::string_view, std::pair<size_t, size_t>> reasons;
  for (const Miss& miss : score.misses) {
    auto& [due, all] = reasons[miss.reason.empty() ? std::string_view("none") : miss.reason];
    due += miss.edge.due ? 1 : 0;
    ++all;
  }
  text += "the map's reason\n";
  for (const auto& [reason, counts] : reasons)
    text += fmt::format("  {:>6} due, {:>6} in all: {}\n", counts.first, counts.second, reason);
  return text;
}

std::string FormatScoreJson(const Scorer& scorer, const MapScore& score, bool details) {
  Json json;
  for (const Kind kind : kKinds) {
    const MapScore::OfKind& row = score.kinds[kind];
    Json& entry = json[std::string(kKindNames[kind])] = RecallJson(row.recall, row.own_recall);
    entry.update(
        {{"published", row.false_claims.whole}, {"false", row.false_claims.part}, {"stale", row.stale}});
  }
  json["depends"].update(GainsJson(score));
  json["due_calls"] = RecallJson(score.due_recall, score.own_due_recall);
  json["drives"].update({{"due_calls_or_drives", RecallJson(score.due_driven)},
                         {"calls", score.drives_of_calls},
                         {"by_shared_workers", score.drives_by_workers}});
  json["indirect_reaches"] = RecallJson(score.indirect_recall);
  json["decoys"] = {{"published", score.decoys.part}, {"planted", score.decoys.whole}};
  Json& missing = json["missing"] = Json::array();
  for (const MissingClass& each : ClassifyMissing(scorer.call_edges(), score.misses)) {
    missing.push_back({{"trait", each.trait},
                       {"value", each.value},
                       {"due_missed", each.due.part},
                       {"due", each.due.whole},
                       {"missed", each.all.part},
                       {"edges", each.all.whole}});
  }
  if (details) AddLists(scorer.mesh(), score, json);
  return json.dump() + "\n";
}

}  // namespace ripplemesh
