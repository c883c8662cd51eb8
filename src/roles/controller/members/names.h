// The names of adopted services for which no rule has one.
//
// Programs with one name are instances of one service, whose evidence and permission to hold they then share.
// But an agent sees only its own host, and different workloads may come to the same name. So a name belongs
// to the workload that had it first: one unit's name, one container's, or programs that have neither. Any
// other workload gets a suffix, and so does a server whose command is unrelated to its namesakes'.
#pragma once

#include "engine/catalog/instances.h"
#include "proto/membership.pb.h"

namespace ripplemap::controller {

// It follows a name that the operator's file, or another source, has taken.
inline constexpr const char* kAdoptedSuffix = "-adopted";

// Not thread-safe.
class ServiceNames {
 public:
  explicit ServiceNames(const InstanceTable& table = {});

  // `known` has the rows of the program's host. The name is the program's from then on.
  std::string Give(const pb::Sighted& program, const HostInstances& known);

 private:
  // Release 0.5.0 let several workloads share a name. It stays with the least of them.
  struct Claim {
    bool has_suffix = false;
    int kind = 0;  // an index into kKinds
    std::string workload;
    friend auto operator<=>(const Claim&, const Claim&) = default;
  };
  static Claim ClaimOf(const InstanceId& id);

  std::map<std::string, Claim> claims_;
  std::map<std::string, Traces> traces_;  // of all that have had the name
};

}  // namespace ripplemap::controller
