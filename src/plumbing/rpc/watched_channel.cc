#include "plumbing/rpc/watched_channel.h"

#include <grpcpp/generic/generic_stub.h>

#include <thread>

#include "plumbing/base/clock.h"

namespace ripplemap {
namespace {

constexpr Micros kProbePause = kSecond;

// Calls a method that no server has, since a refusal is a sign of life too.
bool Answers(const std::shared_ptr<grpc::Channel>& channel, Micros timeout, const std::stop_token& stop) {
  const auto context = Within(timeout);
  context->set_wait_for_ready(true);
  const std::stop_callback cancel(stop, [&] { context->TryCancel(); });
  grpc::CompletionQueue queue;
  const grpc::Slice nothing;
  const auto call = grpc::GenericStub(channel).PrepareUnaryCall(context.get(), "/ripplemap.Life/Sign",
                                                                grpc::ByteBuffer(&nothing, 1), &queue);
  grpc::ByteBuffer reply;
  grpc::Status status;
  call->StartCall();
  call->Finish(&reply, &status, &status);
  void* tag = nullptr;
  bool ok = false;
  queue.Next(&tag, &ok);
  return status.error_code() != grpc::DEADLINE_EXCEEDED;
}

}  // namespace

WatchedChannel::WatchedChannel(const pb::Peer& peer, Role role, const Credentials& credentials,
                               Micros patience)
    : patience_(patience), dial_([=] {
        return Dial(peer.address(), {role, peer.name()}, credentials, patience);
      }) {}

std::shared_ptr<grpc::Channel> WatchedChannel::channel() const {
  const std::scoped_lock lock(mutex_);
  return channel_;
}

grpc::Status WatchedChannel::Call(grpc::ClientContext& context, const Attempt& attempt, Micros sending) {
  bool silent = false;
  std::jthread watcher([&](const std::stop_token& stop) {
    SleepFor(sending, stop);
    while (!silent && SleepFor(kProbePause, stop)) silent = !Answers(probes_, patience_ - kProbePause, stop);
    if (silent) context.TryCancel();
  });
  grpc::Status status = attempt(channel(), &context);
  watcher.request_stop();
  watcher.join();
  if (status.error_code() != grpc::CANCELLED || !silent) return status;
  const std::scoped_lock lock(mutex_);
  channel_ = dial_();
  return {grpc::UNAVAILABLE, "it has gone silent"};
}

}  // namespace ripplemap
