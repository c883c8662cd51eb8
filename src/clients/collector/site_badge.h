#pragma once

#include <grpcpp/client_context.h>
#include <grpcpp/server_context.h>

#include <string>
#include <vector>

namespace ripplemap {

// The site that a config puts a collector in. Callers show it, so that a collector which has moved to another
// site is never taken for one of its former site. It guards against old configs, and proves nothing.
class SiteBadge {
 public:
  // Names no site, so it is never refused and refuses nobody.
  SiteBadge() = default;
  SiteBadge(std::string site, const std::vector<std::string>& collectors);

  void Show(grpc::ClientContext& call) const;
  // FAILED_PRECONDITION if the caller means another site. One with the same collectors was only renamed.
  grpc::Status Check(const grpc::ServerContextBase& call) const;

 private:
  std::string site_;
  std::string members_;  // a hash of the collectors' names
};

}  // namespace ripplemap
