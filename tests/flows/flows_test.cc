// Real collector processes, simulated agents, and the operator's command.
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "formats/catalog_file/catalog_file.h"
#include "mesh/bench/agents.h"
#include "mesh/bench/observer.h"
#include "mesh/bench/traffic.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/testing.h"
#include "roles/cluster/setup.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

class Flows : public testing::Test {
 protected:
  std::string Query(std::vector<std::string> options) {
    options.insert(options.begin(), {OwnProgram().parent_path() / "ripplemap", "flows", "query", "--config",
                                     ClientConfigFile(testbed_.folder(), "operator")});
    return RunProgram(options);
  }

  size_t CountLines(std::vector<std::string> options) {
    options.insert(options.end(), {"--from", "2h"});
    return std::ranges::count(Query(options), '{');  // notes for people have none
  }

  void Send(SpanId span) {
    agents_.SendFlatOut(feed_, span);
    agents_.Drain();
  }

  Traffic traffic_{{.services = 30,
                    .hosts = 12,
                    .requests_per_s = 1000,
                    .pooling = 0,
                    .sensor = Sensor::kConnections,
                    .seed = 1}};
  const std::vector<Batch> records_ = traffic_.NextRecords();
  const SpanFeed feed_ = EncodeFeed(records_);
  Testbed testbed_{{.sites = 1}, traffic_.catalog(), Cores(0)};
  Agents agents_{testbed_, traffic_.catalog(), ""};
  const SpanId span_ = SpanOf(SystemClock().Now() - kHour);
};

TEST_F(Flows, EveryAcknowledgedRecordIsReadBackOnceThroughAFreezeAndAKill) {
  ASSERT_GT(feed_.records, 0);
  Send(span_);
  EXPECT_EQ(Observer(testbed_).Verify(agents_), feed_.records);
  testbed_.Signal("collector", SIGSTOP);
  Send(span_ + 1);
  EXPECT_EQ(CountLines({}), 2 * feed_.records);
  testbed_.Signal("collector", SIGKILL);
  Send(span_ + 2);
  EXPECT_EQ(CountLines({}), 3 * feed_.records);

  const Catalog& catalog = traffic_.catalog();
  const auto flows_of = [](const Batch& batch) { return batch.flows.size(); };
  const HostId host = std::ranges::max_element(records_, {}, flows_of) - records_.begin();
  EXPECT_EQ(CountLines({"--host", catalog.host(host).name()}), 3 * flows_of(records_[host]));

  const std::string file = testbed_.folder() / "whole.json";
  WriteFile(file, FormatCatalog(catalog.data(), CatalogFormat::kJson));
  const pb::Catalog::Service& service = catalog.service(catalog.ServicesOn(host)[0]);
  const std::string lines = Query({"--from", "2h", "--catalog", file, "--service", service.name()});
  const auto first = nlohmann::json::parse(lines.substr(0, lines.find('\n')));
  EXPECT_EQ(first["service"], service.name());
  EXPECT_EQ(first["dst_port"], service.port());

  EXPECT_THAT([&] { Query({"--from", "lately"}); }, FailsWith("--from: \"lately\" is neither"));
  EXPECT_THAT([&] { Query({"--catalog", file, "--service", "nope"}); }, FailsWith("no service \"nope\""));
}

}  // namespace
}  // namespace ripplemesh::bench
