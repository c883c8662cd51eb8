#include "engine/recording/ration.h"

#include <gtest/gtest.h>

#include <numeric>

#include "engine/recording/recording_planner.h"
#include "engine/recording/thinner.h"

namespace ripplemap {
namespace {

// One host, whose planner and agent are both real. Its service 0 has some callees, none of them proved.
class Rationing : public testing::Test {
 protected:
  void AddRoute(ServiceId service, uint32_t requests) {
    const uint32_t key = service + 100;
    span_.routes.push_back({.keys = {1, key, key},
                            .requests = requests,
                            .port = static_cast<uint16_t>(8000 + service),
                            .inbound = service == 0,
                            .service = service,
                            .owner = 1});
  }

  void WishWhole(ServiceId service) {
    pb::Wish& wish = *wishes_.add_list();
    wish.set_kind(pb::Wish::WHOLE_RECORDS);
    wish.set_service(service);
    plan_.add_whole_ports(8000 + service);
  }

  // The requests that each route ships after some minutes.
  std::vector<double> Shipped(double share = 1) {
    std::vector<Offset> ends;
    for (int i = 0; i < 60; ++i, ++span_.span) {
      ends = thinner_.Cut(span_.span, span_.routes);
      planner_.Add(span_, share);
      plan_.set_channel_limit(kChannelLimit);
      plan_.clear_recording();
      plan_.add_recording(planner_.Plan({}, wishes_).SerializeAsString());
      thinner_.SetPlan(plan_);
    }
    std::vector<double> shipped;
    for (size_t i = 0; i < ends.size(); ++i)
      shipped.push_back(span_.routes[i].requests * (static_cast<double>(ends[i]) / kWholeSpan));
    return shipped;
  }

  static double Sum(const std::vector<double>& counts) { return std::reduce(counts.begin(), counts.end()); }

  HostSpan span_{.span = 1000, .owners = {{}, {.services = {0}}}};
  pb::Wishes wishes_;
  pb::HostPlan plan_;
  RecordingPlanner planner_;
  Thinner thinner_;
};

TEST_F(Rationing, ASlowTestGetsWholeRecordsWhileTheyFit) {
  AddRoute(0, 15'000);
  AddRoute(1, 10);
  WishWhole(0);
  EXPECT_EQ(Shipped(), (std::vector<double>{15'000, 10}));
}

TEST_F(Rationing, TheBusiestChannelsAreCutAndQuietOnesStayWhole) {
  AddRoute(0, 500'000);
  AddRoute(1, 10);
  for (ServiceId callee = 2; callee < 30; ++callee) AddRoute(callee, 100'000);
  WishWhole(0);
  const std::vector<double> shipped = Shipped();
  EXPECT_LE(Sum(shipped), Ration::kRequests);
  EXPECT_GT(Sum(shipped), Ration::kRequests * 0.7);
  EXPECT_GT(shipped[0], kChannelLimit);
  EXPECT_EQ(shipped[1], 10);
}

TEST_F(Rationing, ADetectorThatIsShortOfCpuGetsLessUntilThatEnds) {
  for (ServiceId service = 0; service < 15; ++service) AddRoute(service, 100'000);
  const double usual = Sum(Shipped());
  EXPECT_LT(Sum(Shipped(0.3)), usual / 2);
  EXPECT_EQ(Sum(Shipped()), usual);
}

}  // namespace
}  // namespace ripplemap
