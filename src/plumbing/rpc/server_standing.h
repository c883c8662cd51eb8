// Ends a channel's calls once its server is revoked, which gRPC checks only when it connects.
#pragma once

#include <absl/synchronization/mutex.h>
#include <grpcpp/support/client_interceptor.h>

#include <memory>
#include <optional>

#include "plumbing/pki/identity.h"

namespace ripplemap {

// Whom one channel has last connected to. Thread-safe.
class ServerStanding {
 public:
  void NoteConnected(const std::optional<Holder>& server);
  // OK unless that one is revoked.
  grpc::Status Check() const;

 private:
  mutable absl::Mutex mutex_;
  std::optional<Holder> server_ ABSL_GUARDED_BY(mutex_);
};

// Cancels each call at its next message once the check fails. The call is then UNAVAILABLE.
std::unique_ptr<grpc::experimental::ClientInterceptorFactoryInterface> CallGuard(
    std::shared_ptr<const ServerStanding> standing);

// OK, or PERMISSION_DENIED if the key is revoked.
grpc::Status CheckUnrevoked(const Holder& holder);

}  // namespace ripplemap
