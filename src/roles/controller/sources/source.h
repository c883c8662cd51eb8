// How a source, such as a Kubernetes cluster's watch, tells the leading controller what runs where.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "proto/lease.pb.h"

namespace ripplemap::controller {

// Thread-safe, and never waits for a disk or the network.
class SourceSink {
 public:
  virtual ~SourceSink() = default;

  // A source is vouched for only from its first `whole` report of the term. It should then move
  // `vouched_until_us` every few seconds, since detectors wait for that, and it is in doubt once that time is
  // 15 s old. Entries may come in any order, and repeating one costs nothing. A malformed one is left out,
  // and `status` says why.
  virtual void Report(pb::SourceReport report) = 0;
  // The catalog in force, with the leases that this leader has or has inherited.
  virtual std::shared_ptr<const Catalog> catalog() const = 0;
  // The time of day that the cluster's clocks agree on.
  virtual Micros Now() const = 0;
};

// Runs on a thread of its own for each term in which this controller leads, and must return soon after the
// stop. If it throws, it is started again. Add it to LeaderParts::sources.
using LeaseSource = std::function<void(SourceSink&, const std::stop_token&)>;

// As SettingsEditor::Amend.
using AmendCatalog = std::function<void(const std::function<void(pb::Catalog&)>&)>;

}  // namespace ripplemap::controller
