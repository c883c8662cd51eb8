#pragma once

#include <map>
#include <string>
#include <utility>

#include "engine/span/host_span.h"

namespace ripplemesh {

// Counts, for each caller and callee, how many calls got how far on the way from a record to a usable row.
class LinkFunnel {
 public:
  // The span must have its reply trials.
  void Add(const ripplemap::Catalog& catalog, const ripplemap::HostSpan& span);
  std::string Table() const;

 private:
  struct Counts {
    uint64_t replies = 0;   // that are recorded
    uint64_t followed = 0;  // those of them that came while their caller was followed
    uint64_t rows = 0;
    uint64_t answered = 0;  // rows whose answer is a recorded message, or went over a Unix socket
    uint64_t closed = 0;
    uint64_t deliveries = 0;
    std::map<ripplemap::Witness, uint64_t> witnesses;
    uint64_t trials = 0;
    uint64_t marks = 0;
    uint64_t marked_rows = 0;
  };

  std::map<std::pair<std::string, std::string>, Counts> pairs_;
};

}  // namespace ripplemesh
