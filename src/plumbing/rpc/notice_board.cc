#include "plumbing/rpc/notice_board.h"

#include <thread>

#include "proto/notices.grpc.pb.h"

namespace ripplemap {
namespace {

struct Posted {
  absl::Mutex mutex;
  Peers controllers ABSL_GUARDED_BY(mutex);
};

Posted& ThePosted() {
  static auto& posted = *new Posted;
  return posted;
}

class NoticeBoard final : public pb::NoticeBoard::Service {
 public:
  explicit NoticeBoard(std::string authority) : authority_(std::move(authority)) {}

  // A revoked caller is answered too, since that is how it learns to stop.
  grpc::Status Swap(grpc::ServerContext* context, const pb::NoticeOffer* offer,
                    pb::NoticeOffer* reply) override {
    if (!CallerOf(*context)) return {grpc::PERMISSION_DENIED, "this call needs a certificate"};
    for (const pb::Notice& notice : offer->notices()) HeldNotices().Take(notice, authority_);
    reply->set_digest(HeldNotices().Digest());
    if (reply->digest() != offer->digest()) *reply->mutable_notices() = HeldNotices().List();
    Posted& posted = ThePosted();
    const absl::MutexLock lock(&posted.mutex);
    *reply->mutable_controllers() = posted.controllers;
    return grpc::Status::OK;
  }

 private:
  const std::string authority_;
};

}  // namespace

std::unique_ptr<grpc::Service> NewNoticeBoard(std::string authority) {
  return std::make_unique<NoticeBoard>(std::move(authority));
}

void PostControllers(const Peers& controllers) {
  Posted& posted = ThePosted();
  const absl::MutexLock lock(&posted.mutex);
  posted.controllers = controllers;
}

grpc::Status SwapNotices(Notices& held, const std::shared_ptr<grpc::Channel>& channel,
                         std::string_view authority, Micros timeout, const std::stop_token& stop,
                         Peers* controllers) {
  pb::NoticeOffer offer;
  pb::NoticeOffer reply;
  const auto swap = [&] {
    const auto context = Within(timeout);
    const std::stop_callback cancel(stop, [&] { context->TryCancel(); });
    offer.set_digest(held.Digest());
    return pb::NoticeBoard::Stub(channel).Swap(context.get(), offer, &reply);
  };
  if (grpc::Status status = swap(); !status.ok()) return status;
  for (const pb::Notice& notice : reply.notices()) held.Take(notice, authority);
  if (controllers != nullptr) *controllers = reply.controllers();
  if (reply.digest() == held.Digest()) return grpc::Status::OK;
  *offer.mutable_notices() = held.List();
  return swap();
}

SwapRound SwapWithAll(Notices& held, const Channels& channels, size_t enough, std::string_view authority,
                      Micros timeout, const std::stop_token& stop) {
  std::stop_source done;
  const std::stop_callback on_stop(stop, [&] { done.request_stop(); });
  absl::Mutex mutex;
  SwapRound round;
  std::vector<std::jthread> threads;
  for (const std::shared_ptr<grpc::Channel>& channel : channels) {
    threads.emplace_back([&] {
      Peers controllers;
      const grpc::Status status =
          SwapNotices(held, channel, authority, timeout, done.get_token(), &controllers);
      if (!status.ok() && status.error_code() != grpc::UNIMPLEMENTED) return;  // as by release 0.4.0
      const absl::MutexLock lock(&mutex);
      round.controllers.MergeFrom(controllers);
      if (++round.answered == enough) done.request_stop();
    });
  }
  threads.clear();
  return round;
}

Channels DialAll(const Peers& peers, Role role, const Credentials& credentials) {
  Channels channels;
  for (const pb::Peer& peer : peers) channels.push_back(Dial(peer, role, credentials));
  return channels;
}

Channels DialSupervisors(const pb::Config& config, const Credentials& credentials) {
  Channels channels;
  for (const pb::Peer& member : config.etcd_members())
    channels.push_back(Dial(member.supervisor_address(), {Role::kEtcd, member.name()}, credentials));
  return channels;
}

}  // namespace ripplemap
