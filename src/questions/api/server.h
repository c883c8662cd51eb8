#pragma once

#include <memory>
#include <optional>
#include <string>

#include "plumbing/base/endpoint.h"
#include "plumbing/pki/identity.h"
#include "questions/api/questions.h"

namespace ripplemap::api {

inline constexpr size_t kShortestToken = 16;

struct ServerOptions {
  Endpoint listen;                 // port 0 picks a free one
  std::optional<Credentials> tls;  // only its certificate and key; may be absent only on loopback
  // Bearer tokens, without the spaces around them. An empty one admits nobody.
  std::string reader_token;
  std::string operator_token;
  bool live = true;         // false if `control` has no cluster behind it
  std::string reverse_dns;  // as ReverseDns takes it
};

// Serves the HTTP API and the web page until it is destroyed. docs/api.md describes them.
class Server {
 public:
  // `control` must outlive it. Throws Error if it can't listen, or if the options would expose the map.
  Server(Control& control, const ServerOptions& options);
  // The same with the routes of `questions`, which then decides what is live and whether names are looked up.
  Server(Control& control, const Questions& questions, ServerOptions options);
  ~Server();

  // Such as "https://10.0.0.1:7443".
  const std::string& url() const;
  // Empty unless it is stuck.
  std::string Problem() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ripplemap::api
