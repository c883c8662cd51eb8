#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "engine/mapper/mapper.h"
#include "plumbing/metrics/metrics.h"
#include "roles/controller/leader/dispatcher.h"
#include "roles/controller/leader/own_traffic.h"
#include "roles/controller/leader/plan_board.h"
#include "roles/controller/leader/publisher.h"

namespace ripplemap::controller {

// Drives the mapper for one term: absorbs reports, runs a round each span, and publishes. Only dispatcher()
// and progress() are thread-safe.
class Rounds {
 public:
  // All must outlive the rounds.
  struct Parts {
    Registry& registry;
    Archive& archive;
    PlanBoard& board;
    const Clock& clock;
    Metrics& metrics;
    std::function<void()> on_new_plans;
    OwnTraffic own_traffic;
  };
  struct Progress {
    pb::Head head;
    Micros head_moved_at = 0;  // by the steady clock
    std::shared_ptr<const std::vector<ExperimentStatus>> experiments;
  };

  // Takes over, and throws if it can't.
  Rounds(Parts parts, const Claim& claim, const std::function<Founding()>& found);

  // Does what is due; call it many times a second. `settings` are the newest seen in etcd. After an exception
  // the term is over.
  void Step(const pb::StoredSettings& settings);

  Dispatcher& dispatcher() { return *dispatcher_; }
  Progress progress() const;

 private:
  void StartMapper(std::string_view state);
  void Adopt(const pb::StoredSettings& settings);
  void AbsorbReports();
  bool RoundIsDue(SpanId span) const;
  void RunRound(SpanId span);
  void Save(std::optional<pb::Map> map);
  std::vector<SpanId> AbsorbedSpans() const;
  void NoteHead();

  Parts parts_;
  Publisher publisher_;
  pb::StoredSettings settings_;
  std::shared_ptr<const Catalog> catalog_;
  std::unique_ptr<Mapper> mapper_;
  std::unique_ptr<Dispatcher> dispatcher_;
  std::vector<pb::TestRecord> unsaved_tests_;  // stored with the first state or map that rests on them
  SpanId last_span_ = -1;                      // the last one that a round has covered
  Micros last_round_at_ = 0;
  mutable std::mutex mutex_;
  Progress progress_;
};

}  // namespace ripplemap::controller
