#pragma once

#include <string>
#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

// What nobody watches, so that a call may be missing from the map. Immutable, so any thread may read it. The
// graph must outlive it.
class Gaps {
 public:
  explicit Gaps(const Graph& graph);

  // Why a call from one of `callers` to one of `callees` might be missing from the map, in words. With
  // `from_anywhere`, so might a call from a client that is no service.
  struct Watch {
    const ServiceSet& callers;
    const ServiceSet& callees;
    bool from_anywhere = false;
    bool to_anywhere = false;
  };
  // Returns how many reasons there are, and adds the first `limit`.
  size_t FindUnwatched(const Watch& watch, size_t limit,
                       google::protobuf::RepeatedPtrField<std::string>& reasons) const;

 private:
  const Graph& graph_;
  // The services whose traffic may not be known as theirs, and why.
  std::vector<std::pair<ServiceId, std::string>> unnamed_;
};

}  // namespace ripplemap::query
