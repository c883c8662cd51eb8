#pragma once

#include <memory>
#include <vector>

#include "roles/controller/server/controller.h"

namespace ripplemap::controller {

// A controller's gRPC services. Each call checks its caller's role.
class ControllerServices {
 public:
  // Both must outlive the services.
  ControllerServices(Controller& controller, ReplicaLink& replica);
  std::vector<grpc::Service*> All() const;

 private:
  std::vector<std::unique_ptr<grpc::Service>> services_;
};

}  // namespace ripplemap::controller
