#pragma once

#include <vector>

#include "engine/analyzer/evidence_book.h"
#include "engine/analyzer/retracer.h"
#include "engine/analyzer/tracer.h"

namespace ripplemap {

// Picks lead calls from the traces of one service's requests, and counts the calls made together with them.
class CompanionStudy {
 public:
  // Keeps references to the arguments.
  CompanionStudy(const Timeline& timeline, const HostFacts& facts, ServiceModel& model, EvidenceBook& book);

  // `sign` is -1 for decoys. `forwards` is the request's trace from its arrival.
  void ReadAwaited(const Request& request, const Retrace& trace, const Trace& forwards, float sign);
  // A stop that `from` leads to.
  void ReadStop(const Request& request, const Trace::Stop& from, const Trace::Stop& stop, float sign);
  void CountRequest(const Request& request);
  void Learn();

 private:
  // `proved` says that coins have shown the link to find the service's own calls.
  void AddLead(const Companions::Lead& lead, bool proved);

  const Companions::Scene scene_;
  ServiceModel& model_;
  EvidenceBook& book_;
  std::vector<const Link*> leading_;
  std::vector<uint32_t> led_;  // the tags of this request's leads so far
  float requests_ = 0;
  Slot slot_ = 0;  // of the service
};

}  // namespace ripplemap
