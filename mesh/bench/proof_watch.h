#pragma once

#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <vector>

#include "plumbing/tasks/repeater.h"
#include "questions/source/control.h"

namespace ripplemesh::bench {

// A client that reads each newest version whole, on a thread of its own. It times every version's oldest new
// proof, from the end of the last span that its round could have counted until the map is in hand.
class ProofWatch {
 public:
  explicit ProofWatch(std::unique_ptr<ripplemap::Control> control);

  nlohmann::ordered_json Figures();

 private:
  // Of a version's oldest new proof, from the end of its span.
  struct Timeline {
    double round_s = 0;  // its round begins
    double saved_s = 0;  // the shards have saved, and the leader begins to publish
    double found_s = 0;  // the client finds that there is a new version
    double read_s = 0;
  };

  void Look();

  std::unique_ptr<ripplemap::Control> control_;
  uint32_t version_ = 0;
  std::vector<size_t> known_;  // the hashes of the last version's experiments, in order
  std::mutex mutex_;
  std::vector<Timeline> timelines_;
  int failures_ = 0;
  ripplemap::Repeater thread_;
};

}  // namespace ripplemesh::bench
