// Passes revocations between this process and any other, in both directions.
#pragma once

#include <memory>
#include <stop_token>
#include <vector>

#include "plumbing/pki/notices.h"
#include "plumbing/rpc/rpc.h"

namespace ripplemap {

using Peers = google::protobuf::RepeatedPtrField<pb::Peer>;
using Channels = std::vector<std::shared_ptr<grpc::Channel>>;

// The server's side, which each RpcServer has. `authority` is the one whose controllers it believes.
std::unique_ptr<grpc::Service> NewNoticeBoard(std::string authority);
// This process's servers then tell callers where the controllers are, for those that have lost them.
void PostControllers(const Peers& controllers);

// Leaves both ends with the notices of either. It fills `controllers`, if given, with those that are posted.
grpc::Status SwapNotices(Notices& held, const std::shared_ptr<grpc::Channel>& channel,
                         std::string_view authority, Micros timeout, const std::stop_token& stop,
                         Peers* controllers = nullptr);

struct SwapRound {
  size_t answered = 0;
  Peers controllers;  // of all who answered
};

// Swaps with all at once, and gives up on the rest when `enough` have answered.
SwapRound SwapWithAll(Notices& held, const Channels& channels, size_t enough, std::string_view authority,
                      Micros timeout, const std::stop_token& stop = {});

Channels DialAll(const Peers& peers, Role role, const Credentials& credentials);
// Those of the config's etcd members.
Channels DialSupervisors(const pb::Config& config, const Credentials& credentials);

}  // namespace ripplemap
