#pragma once

#include <absl/synchronization/mutex.h>

#include <memory>
#include <string>

#include "engine/catalog/traces.h"
#include "formats/records/batch.h"
#include "plumbing/node/node.h"
#include "plumbing/tasks/repeater.h"
#include "roles/agent/survey_batches.h"

namespace ripplemap {

class Survey;

// Tells the controllers the host's addresses and, if they adopt its services, its programs. It works on a
// thread of its own, and never holds the recorder up.
class Surveyor {
 public:
  // The node must outlive this.
  explicit Surveyor(const Node& node);
  ~Surveyor();

  // An encoded batch, as it goes to the collectors.
  void Add(const std::string& batch);
  // As Owners::TracesByOwner gives them.
  void SetTraces(std::map<OwnerRecord, Traces> traces);

 private:
  void Step();

  const Node& node_;
  const std::unique_ptr<Survey> survey_;
  Micros began_at_;  // to look for programs
  absl::Mutex mutex_;
  SurveyBatches batches_ ABSL_GUARDED_BY(mutex_);
  std::map<OwnerRecord, Traces> traces_ ABSL_GUARDED_BY(mutex_);
  Repeater thread_;
};

}  // namespace ripplemap
