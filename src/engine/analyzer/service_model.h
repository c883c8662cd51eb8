#pragma once

#include <deque>
#include <vector>

#include "engine/analyzer/bursts.h"
#include "engine/analyzer/companions.h"
#include "engine/analyzer/step.h"
#include "engine/analyzer/waits.h"

namespace ripplemap {

// The steps of one service's requests on one host. Clients that are no service have one too, as
// kNoService, with nothing ever arriving.
class ServiceModel {
 public:
  explicit ServiceModel(ServiceId service) : service_(service) { steps_.emplace_back(service, kNoService); }
  ServiceModel(ServiceModel&&) = default;

  ServiceId service() const { return service_; }
  // Step 0 is the arrival. References to steps stay valid.
  std::deque<Step>& steps() { return steps_; }
  const std::deque<Step>& steps() const { return steps_; }
  Waits& waits() { return waits_; }
  const Waits& waits() const { return waits_; }
  Companions& companions() { return companions_; }
  const Companions& companions() const { return companions_; }
  Bursts& bursts() { return bursts_; }
  const Bursts& bursts() const { return bursts_; }

  // The number of the step that a reply on `channel` is, which is made if need be.
  size_t StepAfter(Slot channel, const Slots& channels) {
    if (step_after_.size() <= channel) step_after_.resize(channel + 1);
    if (step_after_[channel] == 0) {
      step_after_[channel] = steps_.size();
      steps_.emplace_back(service_, channels.service(channel));
    }
    return step_after_[channel];
  }
  // 0 if there is none yet.
  size_t FindStepAfter(Slot channel) const { return channel < step_after_.size() ? step_after_[channel] : 0; }

  // Every earlier step has a wide link to a later call. Idles all but the best one, or all if a sharp link
  // will do.
  void IdleRedundantLinks(size_t channels);

  // Tells the host what this service, in `slot`, seems to call.
  void AddTo(Rivals& rivals, Slot slot) const;
  // Marks the links that a neighbour's could account for.
  void FindContestedLinks(const Rivals& rivals);

  // Of `requests` in a span, how many to trace.
  size_t TakeSample(size_t requests);
  // Of a sample, how many to learn from. The others are traced only for their trials.
  size_t TakeLessons(size_t sample);
  // Whether it gets too few requests for nearly any to be held.
  bool too_quiet() const;
  // How many have been sampled so far.
  size_t sampled() const { return sampled_; }

 private:
  ServiceId service_;
  std::deque<Step> steps_;
  std::vector<size_t> step_after_;
  Waits waits_;
  Companions companions_;
  Bursts bursts_;
  size_t sampled_ = 0;
  float lessons_ = 0;
  float requests_in_span_ = 0;  // a moving average
};

}  // namespace ripplemap
