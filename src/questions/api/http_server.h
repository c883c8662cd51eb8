// HTTP/1.1, with or without TLS, for requests that have no body.
#pragma once

#include <atomic>
#include <cstdint>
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
  // The server's `counter` at a moment before the client can have sent this request, however long it then
  // took to arrive: before the TLS handshake, or before the previous answer on the connection.
  uint64_t counter_before = 0;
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

  // `counter` must outlive the server. Throws Error if it can't listen, or can't use the certificate and key.
  HttpServer(const Endpoint& listen, const std::optional<Credentials>& tls, Handler handler,
             const std::atomic<uint64_t>& counter);
  // Waits for the handlers that have begun.
  ~HttpServer();

  uint16_t port() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ripplemap::api
