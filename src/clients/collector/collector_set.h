#pragma once

#include <grpcpp/channel.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "clients/collector/site_badge.h"
#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"

namespace ripplemap {

// How to reach one collector.
struct CollectorLink {
  std::string name;
  std::shared_ptr<grpc::Channel> channel;
  std::string machine;        // as the config gives it
  Micros patience = kSecond;  // a reader or a controller waits this long for an answer
  SiteBadge badge;            // to show in every call
  // Makes a channel like `channel`. A connection ends only with its channel.
  std::function<std::shared_ptr<grpc::Channel>()> dial;
};

// All the collectors of one site, in any order.
using CollectorSet = std::vector<CollectorLink>;

// The config's collectors, by site.
std::map<std::string, CollectorSet> DialCollectors(const pb::Config& config, const Credentials& credentials);

// The positions in `collectors` in the order in which `host`'s batches should try them. Every process
// computes the same order, and adding a collector moves only its share of the hosts. Every machine comes once
// before any comes twice.
std::vector<size_t> RankCollectors(const CollectorSet& collectors, const std::string& host);

}  // namespace ripplemap
