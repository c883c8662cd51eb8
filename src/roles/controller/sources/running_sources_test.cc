#include "roles/controller/sources/running_sources.h"

#include <gmock/gmock.h>

#include <latch>

#include "plumbing/base/error.h"

namespace ripplemap::controller {
namespace {

TEST(RunningSources, OneThatKeepsFailingIsReportedUntilItReportsAgain) {
  LeaseDesk desk(LeaseBook(), [] { return kDay; });
  std::vector<std::string> reported;
  std::latch done(1);
  const LeaseSource source = [&](SourceSink& sink, const std::stop_token&) {
    if (reported.size() == 4) return;
    reported.push_back(Repeater::LastingFailure());
    if (reported.size() <= 2) throw Error("a bug");
    sink.Report({});
    reported.push_back(Repeater::LastingFailure());
    done.count_down();
  };
  const AmendCatalog amend = [](const auto&) {};
  const std::list<Repeater> threads = RunSources({&source, 1}, desk, amend);
  done.wait();
  EXPECT_THAT(reported, testing::ElementsAre("", "", "a task keeps failing: a bug", ""));
}

}  // namespace
}  // namespace ripplemap::controller
