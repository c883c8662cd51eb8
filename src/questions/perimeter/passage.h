// Who may call whom through a perimeter, and the line that stands for that in a reviewed list:
//   service orders -> ledger
//   host cron1 -> 192.0.2.80 port 443
//   address 198.51.100.0/24 -> ledger
//   deny address 203.0.113.5 -> ledger
#pragma once

#include <map>
#include <optional>
#include <set>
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

  bool IsOfPrefix() const { return addresses && addresses->first != addresses->last; }
  bool complete() const {
    return (from != kNoService || host != kNoHost || addresses) && (to != kNoService || server);
  }
};

// Throws UnknownName.
HostId RequireHost(const query::Graph& graph, const std::string& name);

// The passage must be complete.
std::string ToLine(const query::Graph& graph, const Passage& passage);

inline constexpr std::string_view kDeny = "deny ";

struct ReviewedList {
  std::vector<Passage> allowed;
  std::vector<Passage> denied;
  std::vector<std::string> warnings;  // of lines that name something retired
};

// Some passages, indexed to tell which traffic they stand for. The graph must outlive it.
class Passages {
 public:
  Passages(const query::Graph& graph, const std::vector<Passage>& passages);

  const std::set<std::string>& lines() const { return lines_; }
  // The passage, or its host's part of it, if the list has that.
  std::optional<Passage> PartOf(const Passage& passage) const;
  // Those of the `address` lines for the passage's server.
  AddressSet AddressesFor(const Passage& passage) const;

 private:
  const query::Graph& graph_;
  std::set<std::string> lines_;
  std::map<std::string, AddressSet> addresses_;  // by server, as a line has it
};

// The addresses from which other hosts see its calls.
AddressSet SourcesOf(const query::Graph& graph, const Passage& passage);

// Skips empty lines and those that start with #. Throws Error, naming the line.
ReviewedList ReadReviewedList(const query::Graph& graph, const std::vector<std::string>& lines);

}  // namespace ripplemap::perimeter
