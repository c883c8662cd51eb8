// What the rules of one format do to a perimeter's unproven traffic, and the ways to tell an operator.
#pragma once

#include <string>
#include <vector>

#include "plumbing/base/error.h"
#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

// The rules would cut a call that is in doubt, or have a risk, and nobody has agreed to that.
class Undecided : public Error {
 public:
  using Error::Error;
};

// Immutable. The perimeter must outlive it.
class Verdicts {
 public:
  explicit Verdicts(const Perimeter& perimeter, const Leaks& leaks = {}, std::set<Risk> risks = {});

  // With at most `limit` crossing edges and as many unproven channels.
  pb::Perimeter Answer(size_t limit = query::kNoLimit) const;

  // Throws Undecided, naming some of the calls or risks, and the ways to decide.
  void RequireDecided() const;

  // The comment at the head of a rule file: its origin, `limits`, what the map doesn't know, and the unproven
  // traffic. If `host` is given, it leaves out the traffic of the others.
  std::string Preamble(const std::vector<std::string>& limits, HostId host = kNoHost) const;

 private:
  enum class Verdict { kAllowed, kPodUnknown, kBlocked, kUnguarded, kUndecided };

  void RequireAccepted() const;
  size_t Count(Verdict verdict) const;
  bool Touches(const Unproven& traffic, HostId host) const;
  std::string LineOf(size_t index) const;

  const Perimeter& perimeter_;
  std::vector<Verdict> verdicts_;  // as in the perimeter's list
  std::set<Risk> risks_;
  std::vector<std::string> warnings_;  // with those of the risks
};

}  // namespace ripplemap::perimeter
