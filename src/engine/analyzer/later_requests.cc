#include "engine/analyzer/later_requests.h"

#include <algorithm>

namespace ripplemap {
namespace {

// A request that comes this soon before a reply has had no time to go on.
constexpr Offset kTimeToGoOnUs = 2000;
constexpr size_t kMostSearched = 256;  // messages

bool ShareConnection(const Message& one, const Message& other) {
  return one.peer == other.peer && one.connection == other.connection;
}

// The first of the messages after that time for which `is_sought` holds, or null.
const Message* FindAfter(std::span<const Message> messages, Offset after, const auto& is_sought) {
  const std::span later(std::ranges::upper_bound(messages, after, {}, &Message::at), messages.end());
  const auto searched = later.first(std::min(later.size(), kMostSearched));
  const auto found = std::ranges::find_if(searched, is_sought);
  return found == searched.end() ? nullptr : &*found;
}

}  // namespace

bool KeepsConnections(const Channel& served) {
  return std::ranges::find(served.requests, TurnKind::kRequest,
                           [](const Message& request) { return request.turn; }) != served.requests.end();
}

void CountLaterRequest(const Channel& served, const Message& answer, const CallTrace& row,
                       bool on_same_connection, const FirstCalls& first_calls, LinkCounts& counts) {
  const Message* next = FindAfter(served.requests, std::max(answer.at, row.called), [&](const Message& one) {
    return one.at >= row.replied ||
           (on_same_connection ? one.turn == TurnKind::kRequest && ShareConnection(one, answer)
                               : one.turn == TurnKind::kOpening);
  });
  if (next == nullptr || next->at >= row.replied) return;
  // A handshake's turns may be answered by a server that is stuck.
  const auto is_its = [first = *next](const Message& one) { return ShareConnection(one, first); };
  for (const Message* turn = next;
       (turn = FindAfter(served.requests, turn->at, is_its)) != nullptr && turn->turn == TurnKind::kExtra;)
    next = turn;
  const Message* its_answer = FindAfter(served.replies, next->at, is_its);
  if (its_answer == nullptr) return;
  const auto first_call = first_calls.find(its_answer->name);
  const bool has_call = first_call != first_calls.end() && first_call->second > next->at;
  if ((has_call ? std::min(first_call->second, its_answer->at) : its_answer->at) < row.replied) {
    ++counts.went_on;
  } else if (next->at + kTimeToGoOnUs < row.replied) {
    ++counts.stalled;
  }
}

}  // namespace ripplemap
