#pragma once

#include "proto/analysis.pb.h"
#include "proto/map.pb.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// Which end leads one row's calls, by the spans in which its server sent anything. A standby or a worker
// shows itself only while it has time to spare, so a tenth of about a day's spans is enough. One slow query
// must not mark a pool for a day, so less than that counts only while it goes on.
class LeadHistory {
 public:
  // Takes a summary's counts. Returns whether lead() has changed.
  bool Add(const pb::HostSummary::Leads& spans);
  // Never UNTIMED.
  pb::Lead lead() const;

  void Store(pb::MapperState::Row& row) const;
  static LeadHistory In(const pb::MapperState::Row& row);

 private:
  struct Spans {
    uint32_t client = 0;
    uint32_t passed_on = 0;
    uint32_t server = 0;

    uint64_t all() const { return uint64_t{client} + passed_on + server; }
    pb::Lead LeadOfOneIn(uint32_t spans) const;
  };
  static Spans SpansIn(const pb::HostSummary::Leads& stored);

  Spans day_;
  Spans latest_;
};

}  // namespace ripplemap
