#include "questions/query/explanation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "engine/stats/recompute.h"
#include "questions/query/step_rates.h"
#include "questions/query/words.h"

namespace ripplemap::query {
namespace {

// From this format on, each part is one input that was held, and a removal is a silence.
constexpr uint32_t kInputsFormat = 2;

std::string_view Finding(const std::string& kind) {
  if (kind == "waits")
    return "When replies from {1} were held, the answers of {0} came later, so a slow {1} slows them.";
  if (kind == "depends")
    return "When calls to {1} were held up, the answers of {0} came later, so a slow {1} slows them.";
  if (kind == "drives") {
    return "When a request to {0} was held in place of its answer, its host's calls to {1} came later, "
           "so the request leads to them by some other way than that answer.";
  }
  if (kind == "reaches")
    return "When requests to {0} were held, calls to {1} came later, so they lead there.";
  if (kind == "precedes")
    return "When replies from {0} were held, calls to {1} came later, so they wait for those replies.";
  return "Holding messages to {0} delayed what it sent next, in a way that only calls from {0} to {1} "
         "explain.";
}

std::string Inputs(const pb::TestRecord& test) {
  if (test.parts().empty()) return "";
  if (test.format() < kInputsFormat || test.kind() == "depends")
    return " Each part of the test had to pass a threshold of its own.";
  const auto strongest = std::ranges::max_element(test.parts(), {}, &pb::TestRecord::Part::statistic);
  if (test.parts_size() == 1) return fmt::format(" It found that {}.", strongest->name());
  return fmt::format(" The clearest of the {} effects that it looked for is that {}.", test.parts_size(),
                     strongest->name());
}

}  // namespace

std::string ExplainGrounds(std::string_view grounds) {
  if (grounds == kUnconfirmed)
    return "it may have rested on an older rule or a wrong name, and a new test did not bear it out";
  if (grounds == kUnawaited) return "its requests were traced, and hardly any still waited for such a call";
  if (grounds == kWithdrawn) return "no sound test supports it, though it may be true";
  if (grounds == kRetired)
    return "one of its services was retired or renamed, or all of the caller's hosts were retired";
  return "a newer test showed its absence";
}

std::string GainText(const pb::Edge& edge) {
  if (edge.has_why_no_gain()) return RangeText(MeasuredGain(edge));
  if (!IsGainShown(edge.gain(), edge.gain_low())) return GuessedGainText(edge.gain(), MeasuredGain(edge));
  if (!MeasuredGain(edge).bounded())
    return fmt::format("{:.2f} (at least {:.2f})", edge.gain(), edge.gain_low());
  return fmt::format("{:.2f} ({:.2f} to {:.2f})", edge.gain(), edge.gain_low(), edge.gain_high());
}

std::string ExplainTest(const pb::TestRecord& test) {
  if (!test.grounds().empty()) {
    return fmt::format("The claim \"{} {} {}\" was removed: {}{}.", test.from(), test.kind(), test.to(),
                       ExplainGrounds(test.grounds()),
                       test.catalog() == 0 ? "" : fmt::format(", as of catalog {}", test.catalog()));
  }
  if (test.outcome() == "removed" && test.kind() == "depends") {
    return fmt::format(
        "A newer test found that delays at {} no longer reach the answers of {}, so the edge was removed.",
        test.to(), test.from());
  }
  if (test.outcome() == "removed") {
    return fmt::format(
        fmt::runtime(
            test.format() < kInputsFormat
                ? "Holds at {} no longer moved calls to {}, so the edge was removed."
                : "A day or more of complete records had no call that could be from {} to {}, so the "
                  "edge was removed."),
        test.from(), test.to());
  }
  // Ville's inequality: without the effect, a statistic ever reaches s with a probability of at most e^-s.
  return fmt::format(
      "Messages were chosen at random and held for a few milliseconds. {}{} Chance alone gives evidence this "
      "strong in at most 1 of 10^{:.0f} tests.",
      fmt::format(fmt::runtime(Finding(test.kind())), test.from(), test.to()),
      Inputs(test) + (test.kind() == "calls"
                          ? " That proves the call, while a wait has a stricter test of its own."
                          : ""),
      std::floor(test.statistic() / std::numbers::ln10));
}

}  // namespace ripplemap::query
