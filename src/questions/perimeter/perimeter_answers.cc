// What a perimeter says of itself: its answer, the head of its rule files, and the list to review.
#include <fmt/format.h>

#include <algorithm>

#include "plumbing/base/printable.h"
#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

std::vector<Perimeter::Verdict> Perimeter::Judge(const Leaks& leaks) const {
  std::vector<Verdict> verdicts;
  for (const Doubt& doubt : unproven_) {
    verdicts.push_back(!doubt.cut              ? Verdict::kAllowed
                       : leaks && leaks(doubt) ? Verdict::kUnguarded
                                               : Verdict::kBlocked);
  }
  return verdicts;
}

std::vector<std::string> Perimeter::Warnings(const std::vector<Verdict>& verdicts) const {
  std::vector<std::string> warnings(summary_.warnings().begin(), summary_.warnings().end());
  if (const auto count = std::ranges::count(verdicts, Verdict::kUnguarded); count > 0) {
    warnings.push_back(fmt::format(
        "NOT GUARDED: the rules let through {} that should be cut. They can't tell a client from an admitted "
        "one beside it, and egress limits don't cover every call.",
        query::Count(count, "channel")));
  }
  return warnings;
}

pb::Perimeter Perimeter::Answer(size_t limit, const Leaks& leaks) const {
  const std::vector<Verdict> verdicts = Judge(leaks);
  pb::Perimeter answer = summary_;
  answer.clear_warnings();
  for (const std::string& warning : Warnings(verdicts)) answer.add_warnings(warning);
  for (size_t i = 0; i < std::min(limit, crossing_.size()); ++i) {
    pb::Perimeter::Crossing* crossing = answer.add_crossing();
    crossing->set_direction(crossing_[i].first);
    *crossing->mutable_edge() = *crossing_[i].second;
  }
  answer.set_unproven_count(unproven_.size());
  answer.set_blocked_count(std::ranges::count(verdicts, Verdict::kBlocked));
  answer.set_unguarded_count(std::ranges::count(verdicts, Verdict::kUnguarded));
  for (size_t i = 0; i < std::min(limit, unproven_.size()); ++i) {
    const Doubt& doubt = unproven_[i];
    pb::Perimeter::Doubt& out = *answer.add_unproven();
    out.set_direction(doubt.inward ? "in" : "out");
    out.set_client(doubt.traffic == nullptr ? doubt.client : query::ClientOf(*doubt.traffic));
    out.set_server(doubt.server);
    out.set_cause(std::string(doubt.cause));
    out.set_blocked(verdicts[i] == Verdict::kBlocked);
    out.set_unguarded(verdicts[i] == Verdict::kUnguarded);
    out.set_reviewed(doubt.reviewed);
    if (doubt.traffic == nullptr) continue;
    out.set_caller(doubt.traffic->from().empty() ? doubt.traffic->owner() : doubt.traffic->from());
    out.set_connections_per_s(doubt.traffic->connections_per_s());
    out.set_requests_per_s(doubt.traffic->requests_per_s());
  }
  return answer;
}

std::string Perimeter::Preamble(const std::vector<std::string>& limits, const Leaks& leaks) const {
  const std::vector<Verdict> verdicts = Judge(leaks);
  std::string text;
  const auto add = [&](const std::string& line) { text += fmt::format("# {}\n", Printable(line)); };
  add(fmt::format("A perimeter around {}, from map version {}.", query::Count(members_.size(), "service"),
                  summary_.version()));
  std::ranges::for_each(Warnings(verdicts), add);
  std::ranges::for_each(limits, add);
  std::ranges::for_each(summary_.unknowns().notes(), add);
  for (size_t i = 0; i < unproven_.size(); ++i) {
    const Doubt& doubt = unproven_[i];
    if (!doubt.inward && !request_.egress) continue;
    add(fmt::format("{} without proof ({}): {} -> {}",
                    verdicts[i] == Verdict::kBlocked     ? "BLOCKED"
                    : verdicts[i] == Verdict::kUnguarded ? "NOT GUARDED"
                    : doubt.reviewed                     ? "Reviewed"
                                                         : "Allowed",
                    doubt.cause, doubt.client, doubt.server));
  }
  return text;
}

std::string Perimeter::ToReview() const {
  std::map<std::string, std::string> comments;  // by line
  for (const std::string& line : reviewed_lines_) comments[line] = "# reviewed\n";
  for (const Doubt& doubt : unproven_) {
    if (!doubt.passage.complete() || doubt.reviewed || (!doubt.inward && !request_.egress)) continue;
    // One that the server seems to refuse gets in only if somebody takes the # away.
    comments[(SeemsRefused(doubt) ? "# " : "") + ToLine(graph_, doubt.passage)] +=
        fmt::format("# {}: {}\n", doubt.cause, Printable(doubt.client));
  }
  for (const Passage& passage : maybe_forwarded_)
    comments[ToLine(graph_, passage)] = "# needed only if a limited host forwards it from a bridge\n";
  for (const auto& [passage, seems_refused] : maybe_served_) {
    comments.try_emplace((seems_refused ? "# " : "") + ToLine(graph_, passage),
                         "# needed only if a host inside has that address\n");
  }
  std::string text = fmt::format(
      "# Traffic that no edge of map version {} proves. Delete the lines that should be cut, add clients\n"
      "# that call rarely, and pass this file to `ripplemap perimeter --strict --allow`.\n",
      summary_.version());
  for (const auto& [line, comment] : comments) text += fmt::format("\n{}{}\n", comment, line);
  return text;
}

}  // namespace ripplemap::perimeter
