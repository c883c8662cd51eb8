#include "plumbing/rpc/server_standing.h"

#include <fmt/format.h>
#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>

#include "plumbing/pki/revocations.h"

namespace ripplemap {
namespace {
namespace hooks = grpc::experimental;

class Guard final : public hooks::Interceptor {
 public:
  Guard(std::shared_ptr<const ServerStanding> standing, grpc::ClientContext& context)
      : standing_(std::move(standing)), context_(context) {}

  void Intercept(hooks::InterceptorBatchMethods* batch) override {
    using Point = hooks::InterceptionHookPoints;
    const auto is_at = [&](Point point) { return batch->QueryInterceptionHookPoint(point); };
    if (const grpc::Status status = standing_->Check(); !status.ok()) {
      if (is_at(Point::POST_RECV_STATUS)) {
        *batch->GetRecvStatus() = {grpc::UNAVAILABLE, status.error_message()};
      } else if (is_at(Point::PRE_SEND_MESSAGE) || is_at(Point::POST_RECV_MESSAGE)) {
        context_.TryCancel();
      }
    }
    batch->Proceed();
  }

 private:
  const std::shared_ptr<const ServerStanding> standing_;
  grpc::ClientContext& context_;
};

class GuardFactory final : public hooks::ClientInterceptorFactoryInterface {
 public:
  explicit GuardFactory(std::shared_ptr<const ServerStanding> standing) : standing_(std::move(standing)) {}

  hooks::Interceptor* CreateClientInterceptor(hooks::ClientRpcInfo* call) override {
    // A call that is cancelled at once would never have the channel connect to the server's replacement.
    if (!standing_->Check().ok()) call->channel()->GetState(/*try_to_connect=*/true);
    return new Guard(standing_, *call->client_context());
  }

 private:
  const std::shared_ptr<const ServerStanding> standing_;
};

}  // namespace

void ServerStanding::NoteConnected(const std::optional<Holder>& server) {
  const absl::MutexLock lock(&mutex_);
  server_ = server;
}

grpc::Status ServerStanding::Check() const {
  const absl::ReaderMutexLock lock(&mutex_);
  return server_ ? CheckUnrevoked(*server_) : grpc::Status::OK;
}

std::unique_ptr<hooks::ClientInterceptorFactoryInterface> CallGuard(
    std::shared_ptr<const ServerStanding> standing) {
  return std::make_unique<GuardFactory>(std::move(standing));
}

grpc::Status CheckUnrevoked(const Holder& holder) {
  if (!KnownRevocations().Covers(holder)) return grpc::Status::OK;
  return {grpc::PERMISSION_DENIED, fmt::format("the certificate of {} {} is revoked",
                                               RoleName(holder.identity.role), holder.identity.name)};
}

}  // namespace ripplemap
