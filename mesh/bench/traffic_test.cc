#include "mesh/bench/traffic.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "formats/records/route_keys.h"
#include "mesh/sim/traffic/portion.h"
#include "plumbing/base/error.h"

namespace ripplemesh::bench {
namespace {

using ripplemap::Batch;

// Requests by host and direction.
using Counts = std::map<std::pair<std::string, bool>, double>;

void CountSecondSpan(Traffic& traffic, Counts& counts) {
  traffic.NextRecords();
  for (const Batch& host : traffic.NextRecords()) {
    for (const ripplemap::ChannelRecord& channel : host.channels)
      counts[{host.header.piece.host, channel.inbound}] += channel.request_count;
  }
}

TEST(Portions, TogetherGiveEachHostTheTrafficThatItHasInTheWholeMesh) {
  Traffic whole({.services = 80, .hosts = 30, .requests_per_s = 2e4, .seed = 3, .ships = true});
  Counts expected;
  CountSecondSpan(whole, expected);

  constexpr uint32_t kPortions = 7;
  const sim::Divider divider(whole.mesh(), kPortions);
  Counts found;
  for (uint32_t index = 0; index < kPortions; ++index) {
    const sim::Portion portion = divider.Take(index);
    Traffic part(whole.mesh(), portion, divider.ConnectionsPerRequest(), 3);
    CountSecondSpan(part, found);
  }
  ASSERT_GT(expected.size(), 30);
  // Stand-ins for services call at the long-run rate, whatever the signals do in this span.
  for (const auto& [key, count] : expected)
    EXPECT_NEAR(found[key], count, 0.3 * count + 6 * std::sqrt(count) + 10) << key.first << key.second;
}

TEST(Traffic, HasRowsForTheOwnersThatPlansNameUnderTheNamesOfTheirMessages) {
  Traffic traffic({.services = 10, .hosts = 4, .requests_per_s = 300, .seed = 3, .ships = true});
  ripplemap::HostId id = 0;
  for (const Batch& host : traffic.NextRecords()) {
    ripplemap::pb::Recording recording;
    for (const ripplemap::OwnerRecord& owner : host.owners) {
      ripplemap::pb::Recording::Follow& follow = *recording.add_follows();
      follow.set_owner(ripplemap::KeyOfOwner(&owner));
      follow.set_until_us(ripplemap::kWholeSpan);
    }
    ripplemap::pb::HostPlan plan;
    plan.set_host(id++);
    plan.add_recording(recording.SerializeAsString());
    traffic.Apply(plan);
  }
  traffic.NextRecords();
  size_t rows = 0;
  size_t listed = 0;
  for (const Batch& host : traffic.NextRecords()) {
    std::set<uint32_t> replies;
    for (const ripplemap::ChannelRecord& channel : host.channels) {
      for (const ripplemap::Message& reply : channel.replies) replies.insert(reply.name);
    }
    rows += host.traces.size();
    for (const ripplemap::CallTrace& trace : host.traces) listed += replies.count(trace.reply);
  }
  EXPECT_GT(rows, 100);
  EXPECT_GT(listed, 0.9 * rows);
}

TEST(Portions, CannotOutnumberTheHosts) {
  const Mesh mesh = Traffic::Options{.services = 10, .hosts = 4, .requests_per_s = 100}.Generate();
  EXPECT_EQ(sim::Divider(mesh, 4).Take(3).first_host, 3);
  EXPECT_THROW(sim::Divider(mesh, 5), ripplemap::Error);
}

}  // namespace
}  // namespace ripplemesh::bench
