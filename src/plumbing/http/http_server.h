// HTTP/1.1, with or without TLS, for short requests.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "plumbing/base/endpoint.h"
#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"

namespace ripplemap {

struct HttpRequest {
  std::string method;
  std::string path;
  std::multimap<std::string, std::string> query;  // decoded
  std::string body;
  std::string authorization;
  std::string client_address;
  // The options' `counter` at a moment before the client can have sent this request, however long it then
  // took to arrive: before the TLS handshake, or before the previous answer on the connection.
  uint64_t counter_before = 0;
  std::function<bool()> has_left = [] {
    return false;
  };  // whether its client has, for as long as the handler runs
};

struct HttpResponse {
  int status = 0;
  std::map<std::string, std::string> headers;
  std::string body;
  std::string_view lasting_body;  // in place of `body`, for bytes that outlive the server and so need no copy
};

struct HttpOptions {
  Endpoint listen;
  std::optional<Credentials> tls;
  size_t reading_threads = 1;
  size_t changing_threads = 1;
  std::function<uint64_t()> counter = [] { return 0; };
  // Large questions and answers are refused while others keep this many bytes, or those of their client's
  // address a quarter of it.
  size_t most_unsent = size_t{256} << 20;
  // Whether a request, given without its body, is a trusted question that only uses POST for its length. Such
  // a body may have megabytes, and the request waits with the readers. It must not block.
  std::function<bool(const HttpRequest&)> is_long_question = [](const HttpRequest&) { return false; };
  // Words the server's own refusals.
  std::function<HttpResponse(int status, const std::string& why)> refusal =
      [](int status, const std::string& why) { return HttpResponse{.status = status, .body = why + "\n"}; };
};

// One thread waits on all connections, so an idle one costs only its memory. A pool of threads answers GET
// and HEAD, and another the rest, so that no crowd of readers keeps a change waiting. A connection is closed
// if its request is too long or malformed.
class HttpServer {
 public:
  // It may block, and is called on many threads at once. If it throws, the connection is closed.
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  // Throws Error if it can't listen, or can't use the certificate and key.
  HttpServer(const HttpOptions& options, Handler handler);
  // Waits for the handlers that have begun.
  ~HttpServer();

  uint16_t port() const;
  // How long readers have been waiting while no thread took any.
  Micros StuckFor() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Decodes "a=1&b=2".
std::multimap<std::string, std::string> ParseQuery(const std::string& text);

}  // namespace ripplemap
