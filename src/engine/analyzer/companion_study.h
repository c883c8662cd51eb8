#pragma once

#include <absl/container/btree_map.h>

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

  // Each request is begun, read and ended. One that is outside the sample tells `only` of some channels.
  void BeginRequest(const Request& request, const std::vector<bool>* only);
  // `sign` is -1 for decoys. `forwards` is the request's trace from its arrival.
  void ReadAwaited(const Retrace& trace, const Trace& forwards, float sign);
  // A stop that `from` leads to.
  void ReadStop(const Trace::Stop& from, const Trace::Stop& stop, float sign);
  void EndRequest();

  // `requests(channel)` is how many of the span's requests were read for that channel.
  void Learn(absl::FunctionRef<float(Slot)> requests);

 private:
  // What one request says of one channel. It is a single trial, however many leads it has.
  struct Verdict {
    int strength = 0;  // only the strongest kind of sighting counts
    float score = 0;
    ServiceId lead = kNoService;
  };

  // `proved` says that coins have shown the link to find the service's own calls.
  void AddLead(const Companions::Lead& lead, bool proved);
  void AddSeed(const Companions::Lead& lead);
  void ReadBursts();
  ServiceId CalleeOf(const Call& call) const;
  void NoteOwnCall(ServiceId callee);
  void AddVerdict(Slot channel, const Verdict& verdict);

  const Companions::Scene scene_;
  ServiceModel& model_;
  EvidenceBook& book_;
  std::vector<const Link*> leading_;
  float requests_ = 0;

  // Of the present request.
  const Request* request_ = nullptr;
  Offset own_after_ = 0;

  Bursts::Reading reading_;
  std::vector<uint32_t> led_;  // the tags of its leads so far
  std::vector<Companions::Lead> seeds_;
  ServiceId proved_ = kNoService;  // the callee of one of its calls whose edge is proved
  absl::btree_map<Slot, Verdict> verdicts_;
};

}  // namespace ripplemap
