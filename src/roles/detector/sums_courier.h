#pragma once

#include <map>
#include <string>
#include <vector>

#include "questions/client/failover.h"
#include "roles/detector/sums_post.h"

namespace ripplemap::detector {

// Takes letters to their controllers, over connections of its own, so that no report waits behind one.
class SumsCourier {
 public:
  SumsCourier(const google::protobuf::RepeatedPtrField<pb::Peer>& controllers,
              const Credentials& credentials);

  // Returns why some were lost, or "".
  std::string Deliver(const std::vector<SumsPost::Letter>& letters);

 private:
  std::map<std::string, Failover> controllers_;
};

}  // namespace ripplemap::detector
