#include "questions/perimeter/doubts.h"

#include <algorithm>

#include "plumbing/base/error.h"

namespace ripplemap::perimeter {
namespace {

constexpr std::string_view kAll = "all";
constexpr std::pair<pb::Doubt, std::string_view> kReasons[] = {
    {pb::ONE_WAY, "one-way"},     {pb::UNANSWERED, "unanswered"}, {pb::TO_GROUP, "group"},
    {pb::DIRECTION, "direction"}, {pb::HANDSHAKE, "handshake"},   {pb::NAME, "name"}};

}  // namespace

std::string_view ReasonOf(pb::Doubt doubt) {
  for (const auto& [known, reason] : kReasons) {
    if (known == doubt) return reason;
  }
  // Only the sender's own rules ask about undelivered datagrams, and to those they are just sent.
  return doubt == pb::UNDELIVERED ? ReasonOf(pb::ONE_WAY) : "other";
}

std::vector<std::string> Reasons() {
  std::vector<std::string> reasons = {std::string(kAll)};
  for (const auto& entry : kReasons) reasons.emplace_back(entry.second);
  reasons.emplace_back(kPodUnknown);
  reasons.emplace_back(kUnread);
  return reasons;
}

void BulkDecisions::Check() const {
  const std::vector<std::string> reasons = Reasons();
  for (const std::vector<std::string>* list : {&allowed, &denied}) {
    for (const std::string& word : *list) {
      if (std::ranges::count(reasons, word) == 0)
        throw Error("{:?} is no reason for a doubt; choose from {}", word, fmt::join(reasons, ", "));
      if (list == &allowed && word == kUnread)
        throw Error("the clients in unread records are unknown, so no rule can allow them");
      if (list == &allowed && std::ranges::count(denied, word) > 0)
        throw Error("the doubts {:?} are both allowed and denied", word);
    }
  }
}

Decision BulkDecisions::For(std::string_view reason) const {
  for (const std::string_view word : {reason, kAll}) {
    if (std::ranges::count(allowed, word) > 0) return Decision::kAllow;
    if (std::ranges::count(denied, word) > 0) return Decision::kDeny;
  }
  return Decision::kNone;
}

}  // namespace ripplemap::perimeter
