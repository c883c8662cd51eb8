#include "plumbing/metrics/metrics_server.h"

#include <httplib.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <list>

#include "plumbing/base/endpoint.h"
#include "plumbing/base/testing.h"
#include "plumbing/http/testing.h"

namespace ripplemap {
namespace {

using boost::asio::ip::tcp;

TEST(MetricsServer, ServesMetricsAndHealth) {
  const std::string address = fmt::format("127.0.0.1:{}", FreePorts(1).front());
  Metrics metrics;
  const MetricsServer server(address, metrics);
  httplib::Client client("http://" + address);
  metrics.Counter("batches_total", "Batches.", {{"host", "a\"b"}}).Increment();
  metrics.Counter("batches_total", "Batches.", {{"host", "a\"b"}}).Increment();
  EXPECT_THAT(AnswerIn(client.Get("/metrics")).body,
              testing::HasSubstr(R"(ripplemap_batches_total{host="a\"b"} 2)"));

  metrics.SetProblem("disk", "it is full");
  EXPECT_EQ(AnswerIn(client.Get("/healthz")).status, 503);
  EXPECT_EQ(AnswerIn(client.Get("/healthz")).body, "disk: it is full\n");
  metrics.SetProblem("disk", "");
  metrics.SetOutsideProblem("router", "it is silent");
  EXPECT_EQ(AnswerIn(client.Get("/healthz")).status, 200);
  EXPECT_EQ(AnswerIn(client.Get("/healthz")).body, "ok\nrouter: it is silent\n");
  EXPECT_THAT([&] { const MetricsServer second(address, metrics); }, FailsWith("in use"));
}

class Strangers : public testing::Test {
 protected:
  tcp::socket& Connect() {
    sockets_.emplace_back(io_).connect({boost::asio::ip::address_v4::loopback(), port_});
    return sockets_.back();
  }

  // Whether the server hangs up before it has taken 64 MiB of `filler`.
  bool CutsOff(const std::string& start, const std::string& filler) {
    tcp::socket& socket = Connect();
    boost::system::error_code error;
    size_t sent = boost::asio::write(socket, boost::asio::buffer(start), error);
    while (!error && sent < (64U << 20))
      sent += boost::asio::write(socket, boost::asio::buffer(filler), error);
    return error.failed();
  }

  bool Healthy() const {
    const httplib::Result result = httplib::Client("127.0.0.1", port_).Get("/healthz");
    return result && result->status == 200;
  }

  const uint16_t port_ = FreePorts(1).front();
  Metrics metrics_;
  const MetricsServer server_{fmt::format("127.0.0.1:{}", port_), metrics_};
  boost::asio::io_context io_;
  std::list<tcp::socket> sockets_;
};

TEST_F(Strangers, NoPartOfARequestIsReadWithoutBound) {
  const std::string chunked = "POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string letters(0x11000, 'a');
  EXPECT_TRUE(CutsOff(chunked, "11000\r\n" + letters + "\r\n"));
  EXPECT_TRUE(CutsOff(chunked + "1;", letters));
  EXPECT_TRUE(CutsOff(chunked + "0\r\nTrailer: " + letters + "\r\n\r\n", letters));
  EXPECT_TRUE(CutsOff("POST /metrics HTTP/1.1\r\n\r\n", letters));
  EXPECT_TRUE(Healthy());
}

TEST_F(Strangers, IdleConnectionsKeepNobodyWaiting) {
  for (int i = 0; i < 50; ++i) Connect();
  EXPECT_TRUE(Healthy());
}

}  // namespace
}  // namespace ripplemap
