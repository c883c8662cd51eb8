#include "plumbing/metrics/metrics_server.h"

#include <httplib.h>

#include "plumbing/base/endpoint.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

TEST(MetricsServer, ServesMetricsAndHealth) {
  const std::string address = fmt::format("127.0.0.1:{}", FreePorts(1).front());
  Metrics metrics;
  const MetricsServer server(address, metrics);
  httplib::Client client("http://" + address);
  metrics.Counter("batches_total", "Batches.", {{"host", "a\"b"}}).Increment();
  metrics.Counter("batches_total", "Batches.", {{"host", "a\"b"}}).Increment();
  EXPECT_THAT(client.Get("/metrics")->body, testing::HasSubstr(R"(ripplemap_batches_total{host="a\"b"} 2)"));

  metrics.SetProblem("disk", "it is full");
  EXPECT_EQ(client.Get("/healthz")->status, 503);
  EXPECT_EQ(client.Get("/healthz")->body, "disk: it is full\n");
  metrics.SetProblem("disk", "");
  EXPECT_EQ(client.Get("/healthz")->status, 200);
  EXPECT_THAT([&] { const MetricsServer second(address, metrics); }, FailsWith("in use"));
}

}  // namespace
}  // namespace ripplemap
