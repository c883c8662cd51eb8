#include "plumbing/http/http_server.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "plumbing/base/error.h"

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

}  // namespace
}  // namespace ripplemap
