#pragma once

#include "proto/analysis.pb.h"
#include "proto/map.pb.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// Which end leads one row's calls, by the spans that had anything to judge by. A standby or a worker shows
// itself only while it has time to spare, so a tenth of about a day's spans makes a suspect, and far fewer
// leave the lead open. One slow query must not mark a pool for a day, so less than that counts only while it
// goes on.
class LeadHistory {
 public:
  // Takes a summary's counts. Returns whether lead() or serving() has changed.
  bool Add(const pb::HostSummary::Leads& spans);
  // For a row of calls. Never UNTIMED.
  pb::Lead lead() const;
  // For a row of all requests to a server, if its records show every long silence.
  pb::Serving serving() const;

  void Store(pb::MapperState::Row& row) const;
  static LeadHistory In(const pb::MapperState::Row& row);

 private:
  struct Spans {
    uint64_t client = 0;
    uint64_t passed_on = 0;
    uint64_t unshown = 0;
    uint64_t server = 0;

    uint64_t all() const { return client + passed_on + unshown + server; }
  };
  // At least this many spans, and one in so many.
  struct Share {
    uint32_t fewest = 0;
    uint32_t one_in = 0;

    bool IsMet(uint64_t count, const Spans& of) const {
      return count >= fewest && count * one_in >= of.all();
    }
  };
  static Spans SpansIn(const pb::HostSummary::Leads& stored);
  bool IsOften(uint64_t (*count)(const Spans&)) const;

  Spans day_;
  Spans latest_;
};

}  // namespace ripplemap
