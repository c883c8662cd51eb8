#include "plumbing/http/http_server.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"
#include "plumbing/http/allowance.h"
#include "plumbing/http/testing.h"

namespace ripplemap {
namespace {

class Http : public testing::Test {
 protected:
  int StatusOf(const char* path) const {
    const httplib::Result result = httplib::Client("127.0.0.1", server_.port()).Get(path);
    return result ? result->status : 0;
  }

  const HttpServer server_{
      {.listen = {"127.0.0.1", 0}, .most_unsent = 1 << 20}, [](const HttpRequest& request) {
        if (request.path == "/throw") throw Error("a bug");
        return HttpResponse{.status = 200, .body = std::string(request.path == "/large" ? 64 << 20 : 1, 'a')};
      }};
};

TEST_F(Http, AnExceptionEndsOnlyItsConnection) {
  EXPECT_EQ(StatusOf("/throw"), 0);
  EXPECT_EQ(StatusOf("/"), 200);
}

TEST_F(Http, SlowReadersKeepOnlySoMuchInMemory) {
  boost::asio::io_context io;
  boost::asio::ip::tcp::socket slow(io);
  slow.connect({boost::asio::ip::address_v4::loopback(), server_.port()});
  boost::asio::write(slow, boost::asio::buffer(std::string("GET /large HTTP/1.1\r\n\r\n")));
  slow.wait(boost::asio::socket_base::wait_read);
  EXPECT_EQ(StatusOf("/large"), 503);
  EXPECT_EQ(StatusOf("/"), 200);
}

TEST(Allowance, OneClientCannotUseItUp) {
  Allowance allowance(1000);
  while (allowance.Take("greedy", 100)) {
  }
  EXPECT_TRUE(allowance.Take("other", 100));
  allowance.GiveBack("greedy", 100);
  EXPECT_TRUE(allowance.Take("greedy", 100));
}

class OneThread : public testing::Test {
 protected:
  boost::asio::ip::tcp::socket Ask(const std::string& path) {
    boost::asio::ip::tcp::socket socket(io_);
    socket.connect({boost::asio::ip::address_v4::loopback(), server_.port()});
    boost::asio::write(socket, boost::asio::buffer("GET " + path + " HTTP/1.1\r\n\r\n"));
    return socket;
  }

  boost::asio::io_context io_;
  const std::string file_ = std::string(64 << 20, 'a');
  const HttpServer server_{{.listen = {"127.0.0.1", 0}, .most_unsent = 1 << 20},
                           [this](const HttpRequest& request) {
                             while (request.path == "/endless" && !request.has_left()) SleepFor(kMillisecond);
                             if (request.path == "/file")
                               return HttpResponse{.status = 200, .lasting_body = file_};
                             return HttpResponse{.status = 200, .body = std::string(1 << 20, 'a')};
                           }};
};

TEST_F(OneThread, UnreadPublicFilesKeepNoLargeAnswerFromOthers) {
  auto slow = Ask("/file");
  slow.wait(boost::asio::socket_base::wait_read);
  EXPECT_EQ(AnswerIn(httplib::Client("127.0.0.1", server_.port()).Get("/")).status, 200);
}

TEST_F(OneThread, IsStuckUntilTheClientOfAnEndlessRequestLeaves) {
  auto first = Ask("/endless");
  auto second = Ask("/endless");
  while (server_.StuckFor() < 100 * kMillisecond) SleepFor(kMillisecond);
  first.close();
  second.close();
  int status = 503;  // until the server has seen them leave
  for (int tries = 0; status == 503 && tries < 1000; ++tries) {
    SleepFor(10 * kMillisecond);
    status = AnswerIn(httplib::Client("127.0.0.1", server_.port()).Get("/")).status;
  }
  EXPECT_EQ(status, 200);
  EXPECT_EQ(server_.StuckFor(), 0);
}

}  // namespace
}  // namespace ripplemap
