#include "mesh/run/progress.h"

#include <fmt/format.h>

#include <algorithm>

namespace ripplemesh {
namespace {

constexpr std::string_view kClearLine = "\r\033[K";
constexpr int kBarWidth = 24;
constexpr double kStatusPeriodS = 15;

std::string Bar(double done) {
  const auto filled = static_cast<size_t>(std::clamp(done, 0.0, 1.0) * kBarWidth);
  return fmt::format("[{:<{}}]", std::string(filled, '='), kBarWidth);
}

}  // namespace

Progress::~Progress() { out_ << (terminal_ ? kClearLine : "") << std::endl; }

void Progress::Show(double now_s, std::span<const ripplemap::pb::Edge> added, const MapScore& score) {
  if (terminal_) out_ << kClearLine;
  for (const ripplemap::pb::Edge& edge : added) {
    if (edge.kind() != kKindNames[kCalls] && edge.kind() != kKindNames[kDrives] && !edge.has_gain()) continue;
    out_ << fmt::format("{:5.0f} s  {:<44} statistic {:.1f}{}\n", now_s,
                        edge.from() + " " + edge.kind() + " " + edge.to(), edge.statistic(),
                        edge.has_gain() ? fmt::format(", gain {:.2f}", edge.gain()) : "");
  }
  if (terminal_ || now_s >= next_status_s_) {
    next_status_s_ += kStatusPeriodS;
    out_ << fmt::format("{:5.0f} s  {} {} of {} due calls found, {} false claims", now_s,
                        Bar(now_s / seconds_), score.due_driven.part, score.due_driven.whole,
                        score.FalseClaims())
         << (terminal_ ? "" : "\n");
  }
  out_.flush();
}

}  // namespace ripplemesh
