#pragma once

#include <list>
#include <set>
#include <string>

#include "plumbing/metrics/metrics.h"
#include "roles/collector/server/committer.h"
#include "roles/collector/server/forwarder.h"

namespace ripplemap {

prometheus::Counter& RefusalCounter(Metrics& metrics);

// Makes batches durable: synced here and on one peer, both at once. Use it only on the loop's thread.
class Ingest {
 public:
  Ingest(EventLoop& loop, Committer& committer, Forwarder& forwarder, const PeerView& peers, Metrics& metrics,
         size_t backlog_limit);

  // `batches` are of one host. `done` is called once, on the loop's thread and perhaps at once. With no
  // batches, it tells whether some could be stored now, and waits until two disks show that. `spared` is as
  // in Forwarder.
  void Write(const Batches& batches, Done done, const std::string& spared = "");
  // For batches whose sender can't turn to another collector. It makes whichever copy it can, and if this
  // disk takes none, two peers do. `on_own_disk` is as in Collector::Append.
  void WriteAnywhere(const Batches& batches, Done done, const std::function<void()>& on_own_disk);
  // Fails those writes that wait for a disk which has stalled, so that their next attempt goes past it.
  void Tick();

  // How long the oldest records have waited here, a peer's copies among them. It is at least two commits,
  // which is what a new record may wait: otherwise a slow disk would look quick whenever a commit had just
  // ended.
  Micros Backlog() const;

  // Over the limit of bytes are waiting, so senders should slow down.
  bool Crowded() const { return backlog_bytes_ > backlog_limit_; }

  // Refuses all later writes.
  void Stop() { stopped_ = true; }

 private:
  std::string Refusal() const;

  EventLoop& loop_;
  Committer& committer_;
  Forwarder& forwarder_;
  const PeerView& peers_;
  const size_t backlog_limit_;
  prometheus::Histogram& durations_;
  prometheus::Counter& refusals_;
  size_t backlog_bytes_ = 0;
  std::multiset<Micros> waiting_since_;  // of each write that has no answer yet
  std::list<Done> awaiting_disk_;        // of WriteAnywhere
  bool stopped_ = false;
};

}  // namespace ripplemap
