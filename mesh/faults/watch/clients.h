#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <memory>

#include "mesh/deploy/deployment.h"
#include "mesh/faults/watch/map_reader.h"
#include "mesh/faults/watch/witness.h"
#include "questions/source/control.h"

namespace ripplemesh {

// The catalog says that this host has no agent for one period, that it has one for the next, and so on.
struct HolderTurns {
  std::string host;  // empty for none
  Micros period = 0;
};

// All the clients that use a running cluster and write down what it tells them: a witness in each site, a
// reader for each controller, and an operator who reads the status and has new versions published.
class Clients {
 public:
  // `history` must outlive it. Throws Error if the cluster doesn't take the witnesses.
  Clients(const Deployment& deployment, const std::filesystem::path& cluster, Micros publish_period,
          HistoryWriter& history, HolderTurns turns = {});

  // The collectors must be of this build, to take their batches.
  void StartWitnesses();
  // Changes a label in the catalog now, without waiting for the next period.
  void AskToPublish() { publisher_.Wake(); }
  // When the newest change that has been published was asked for.
  Micros published_until() const { return published_until_; }
  // Returns whether the cluster confirmed it.
  bool SetPaused(bool paused);

  // The name of the controller or the etcd member that leads. Throws Error if none does.
  std::string LeaderOf(const std::string& role);
  // Throws Error unless a controller leads, and every collector takes records and has caught up.
  void RequireWell();
  // Once the faults are over, reads back all that the cluster has ever confirmed.
  void Finish();
  // Ends the readers' own requests.
  void StopReading();
  // Asks each controller for every version and test that any has given.
  void ReadAllVersions();

 private:
  std::unique_ptr<ripplemap::Control> Connect() const;
  ripplemap::pb::Catalog Enrol();
  void Publish(const std::stop_token& stop);
  void ReadMap();
  void ReadStatus();

  HistoryWriter& history_;
  const HolderTurns turns_;
  const Micros began_ = Now();
  const Access access_;
  const ripplemap::SpanId first_span_;
  const std::map<std::string, ripplemap::CollectorSet> collectors_;
  std::unique_ptr<ripplemap::Control> control_;
  MapReader::Seen seen_;
  std::deque<MapReader> readers_;
  std::list<Witness> witnesses_;
  ripplemap::pb::Catalog catalog_;
  std::atomic<Micros> published_until_ = 0;
  uint32_t version_in_status_ = 0;
  ripplemap::Repeater status_reader_;
  ripplemap::Repeater publisher_;
};

}  // namespace ripplemesh
