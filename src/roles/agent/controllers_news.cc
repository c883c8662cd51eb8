#include "roles/agent/controllers_news.h"

#include "plumbing/base/log.h"
#include "plumbing/node/check_ins.h"

namespace ripplemap {

void FollowCollectors(const Node& node, Spool& spool) {
  const std::optional<CheckIns::Peers> collectors = node.check_ins.TakeCollectors();
  if (!collectors) return;
  pb::Config config = node.config;
  *config.mutable_collectors() = *collectors;
  LogInfo("following the controllers' new list of collectors", {{"count", collectors->size()}});
  spool.SetCollectors(DialCollectors(config, node.credentials).at(config.site()));
}

void RelaySurvey(const Node& node, pb::AgentHealth& health) {
  if (const std::optional<pb::HostSurvey> survey = node.check_ins.HostToRelay())
    health.set_survey(survey->SerializeAsString());
  const bool fits = health.ByteSizeLong() <= Uplink::kMaxHealthBytes;
  if (!fits) health.clear_survey();
  node.metrics.SetProblem("survey", fits ? "" : "the host has too many programs to report");
}

}  // namespace ripplemap
