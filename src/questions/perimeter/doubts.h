// The reasons for which a call is in doubt, and the operator's decisions for all calls with a reason.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "proto/map.pb.h"

namespace ripplemap::perimeter {

// Only for Kubernetes policies: the call comes from a node, and nothing shows from which of its pods.
inline constexpr std::string_view kPodUnknown = "pod";

// After a restore, the map may lack clients. They can only be denied, and only by naming this reason.
inline constexpr std::string_view kUnread = "unread";

// The word for it in answers and options.
std::string_view ReasonOf(pb::Doubt doubt);

// Those that an operator can decide on, and "all".
std::vector<std::string> Reasons();

enum class Decision { kNone, kAllow, kDeny };

struct BulkDecisions {
  std::vector<std::string> allowed;  // reasons
  std::vector<std::string> denied;

  // Throws Error for a word that is no reason, or is in both lists.
  void Check() const;
  // A reason that is named wins over "all".
  Decision For(std::string_view reason) const;
};

}  // namespace ripplemap::perimeter
