// HTTP/1.1, with or without TLS, for requests that have no body.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "plumbing/base/endpoint.h"
#include "plumbing/pki/identity.h"

namespace ripplemap::api {

struct HttpRequest {
  std::string method;
  std::string path;
  std::multimap<std::string, std::string> query;  // decoded
  std::string authorization;
  std::string client_address;
  std::function<bool()> has_hung_up;
};

struct HttpResponse {
  int status = 0;
  std::map<std::string, std::string> headers;
  std::string body;
};

// One thread waits on all connections, so an idle one costs only its memory. A pool of threads answers GET
// and HEAD, and another the rest, so that no crowd of readers keeps a change waiting.
class HttpServer {
 public:
  // It may block, is called on many threads at once, and must not throw.
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  // Throws Error if it can't listen, or can't use the certificate and key.
  HttpServer(const Endpoint& listen, const std::optional<Credentials>& tls, Handler handler);
  // Waits for the handlers that have begun.
  ~HttpServer();

  uint16_t port() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ripplemap::api
