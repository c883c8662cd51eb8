#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "mesh/faults/history/history.h"
#include "mesh/faults/watch/access.h"
#include "plumbing/tasks/repeater.h"
#include "questions/source/control.h"

namespace ripplemesh {

// An operator who exempts or limits whichever service is held most, and every few seconds moves on to the
// next. One limit always stands, so that its loss would show.
class BudgetChanger {
 public:
  // `history` must outlive it.
  BudgetChanger(const Access& access, HistoryWriter& history);

 private:
  void Step(const std::stop_token& stop);
  // Tries until it is confirmed, or the stop.
  void Change(const std::string& service, uint32_t ppm, const std::stop_token& stop);

  const std::unique_ptr<ripplemap::Control> control_;
  HistoryWriter& history_;
  std::string limited_;
  uint64_t limits_ = 0;
  ripplemap::Repeater repeater_;
};

}  // namespace ripplemesh
