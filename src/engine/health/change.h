// Judges an edge's latest window against the edge's own past.
//
// No count means trouble by itself. A long poll always hangs, a goodbye or a published message never gets an
// answer, and a probe may always be refused. So each test asks whether something is far more common than it
// was in the edge's calm windows, by more than chance explains. An edge is:
//
// - refused, if more of its connections fail to open;
// - unanswered, if more requests end with no answer, or if some have waited for far longer than answers take.
//   That holds even when a full pool lets no new request out;
// - slow, if long waits that were rare have become common, even allowing for each to take twice its usual
// time;
// - stopped, if its steady messages have ceased. That blames neither end.
#pragma once

#include "proto/health.pb.h"

namespace ripplemap {

// An edge with fewer calm windows has no past to be judged by.
inline constexpr uint32_t kLeastCalmWindows = 12;
// A change is confirmed once it has lasted this many windows.
inline constexpr uint32_t kWindowsToConfirm = 2;

// Sets the change's kind, share, slight and overdue from its other fields. `idle_windows` is how many in a
// row, with this one, have had hardly any messages, or 0 if a calling host is unheard.
void JudgeChange(uint32_t idle_windows, pb::Change& change);

// Whether the latest window has hardly any of the usual messages.
bool IsIdle(const pb::Change& change);
// Whether most of its waits have fallen to under half, as when a server answers with errors at once.
bool IsFarQuicker(const pb::Change& change);
// Whether it is seldom idle.
bool IsSteady(const pb::Change& change);

inline bool IsFailing(const pb::Change& change) { return change.kind() >= pb::Change::UNANSWERED; }

// For ranking, whatever the traffic: 0 with no change, under 1 for a slight one or a stop, and at most 3.
double GravityOf(const pb::Change& change);

}  // namespace ripplemap
