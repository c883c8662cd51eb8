// HTTPS to a Kubernetes API server.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "plumbing/base/error.h"
#include "plumbing/base/time.h"

namespace ripplemap::kubernetes {

struct ApiAccess {
  std::string server;          // https://HOST[:PORT][/PREFIX]
  std::string authority_file;  // read for each connection
  std::string token_file;      // read for each request, since the kubelet replaces it
};

// What a pod is given. Throws Error outside one.
ApiAccess AccessFromPod();

// The server answered, with a status that is no success.
class Refusal : public Error {
 public:
  static constexpr int kNotFound = 404;
  static constexpr int kGone = 410;
  static constexpr int kTimeout = 504;

  Refusal(int status, std::string_view why)
      : Error("the API server says {}: {}", status, why), status_(status) {}
  int status() const { return status_; }

 private:
  int status_;
};

// The answer, or a line of it, is longer than any one object that etcd takes.
class TooLong : public Error {
 public:
  TooLong() : Error("the API server's answer is too long") {}
};

struct ApiRequest {
  std::string method = "GET";
  std::string path;  // with its query
  std::string body;
  std::string content_type = "application/json";
  Micros patience = kMinute;  // how long the server may be silent
};

// One connection, which is kept between requests. Only one thread may use it at a time. Requests throw
// Refusal or Error, and do so at once after a stop is requested.
class ApiClient {
 public:
  // Throws Error if the server's URL is malformed. It doesn't connect yet.
  explicit ApiClient(const ApiAccess& access, const std::stop_token& stop = {});
  ~ApiClient();

  // Returns the answer's body.
  std::string Call(const ApiRequest& request);
  // Hands over each line of the body as it arrives. What `take` throws ends the request.
  void CallForLines(const ApiRequest& request, const std::function<void(std::string_view)>& take);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// As a query's value.
std::string Escaped(std::string_view text);

}  // namespace ripplemap::kubernetes
