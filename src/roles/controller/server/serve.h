// The shape of a controller's gRPC handlers.
#pragma once

#include "plumbing/rpc/rpc.h"
#include "questions/source/control.h"

namespace ripplemap::controller {

// Sets the reply to what `make` returns, or the status to what it throws.
template <typename Reply, typename Make>
grpc::Status Answer(Reply* reply, const Make& make) {
  try {
    *reply = make();
    return grpc::Status::OK;
  } catch (const NotFound& error) {
    return {grpc::NOT_FOUND, error.what()};
  } catch (const Outdated& error) {
    return {grpc::ABORTED, error.what()};
  } catch (const Unavailable& error) {
    return {grpc::UNAVAILABLE, error.what()};
  } catch (const Error& error) {
    return {grpc::INVALID_ARGUMENT, error.what()};
  } catch (const std::exception& error) {
    return {grpc::INTERNAL, error.what()};
  }
}

// The same, for a caller with one of the roles.
template <typename Reply, typename Make>
grpc::Status Serve(const grpc::ServerContext* context, std::initializer_list<Role> roles, Reply* reply,
                   const Make& make, Identity* caller = nullptr) {
  const grpc::Status status = Authorize(*context, roles, caller);
  return status.ok() ? Answer(reply, make) : status;
}

}  // namespace ripplemap::controller
