#pragma once

#include <functional>
#include <memory>
#include <string>

#include "clients/kubernetes/api_client.h"
#include "clients/kubernetes/json.h"

namespace ripplemap::chart {

using kubernetes::Json;

// All that a hook knows of the world: the API server, the servers' health, and time. Requests throw as
// ApiClient's do.
class Api {
 public:
  virtual ~Api() = default;
  virtual std::string Call(const kubernetes::ApiRequest& request) = 0;
  virtual void List(const std::string& path, const std::string& label_selector,
                    const std::function<void(const Json&)>& take) = 0;
  // The text of a role's /healthz, or "" if it doesn't answer.
  virtual std::string Health(const std::string& address, int port) = 0;
  virtual Micros Steady() const = 0;
  // Waits before something is asked again.
  virtual void Pause() = 0;
};

// That of the cluster in which this pod runs. Throws Error outside one.
std::unique_ptr<Api> ApiOfPod();

}  // namespace ripplemap::chart
