// Who may call whom through a perimeter, and the line that stands for that in a reviewed list:
//   service orders -> ledger
//   host cron1 -> 192.0.2.80 port 443
//   address 198.51.100.0/24 -> ledger
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "questions/perimeter/address_set.h"
#include "questions/query/graph.h"

namespace ripplemap::perimeter {

struct Passage {
  // The client is the first of these three that is set.
  ServiceId from = kNoService;
  HostId host = kNoHost;
  std::optional<AddressRange> addresses;
  // The server is the first of these two. A reviewed line for a service's socket has both.
  ServiceId to = kNoService;
  std::optional<Destination> server;

  bool complete() const {
    return (from != kNoService || host != kNoHost || addresses) && (to != kNoService || server);
  }
};

// The passage must be complete.
std::string ToLine(const query::Graph& graph, const Passage& passage);

struct ReviewedList {
  std::vector<Passage> passages;
  std::vector<std::string> warnings;  // of lines that name something retired
};

// Skips empty lines and those that start with #. Throws Error, naming the line.
ReviewedList ReadReviewedList(const query::Graph& graph, const std::vector<std::string>& lines);

}  // namespace ripplemap::perimeter
