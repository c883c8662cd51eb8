#pragma once

#include <httplib.h>

#include <thread>

#include "clients/kubernetes/api_client.h"
#include "plumbing/base/file.h"
#include "proto/config.pb.h"

namespace ripplemap::kubernetes {

// An HTTPS server on loopback, which refuses every token but its own. The handler runs on many threads.
class MockApi {
 public:
  static constexpr const char* kToken = "the-token";

  explicit MockApi(const httplib::Server::Handler& handler, const std::string& certified_host = "127.0.0.1");
  ~MockApi();

  const ApiAccess& access() const { return access_; }
  pb::KubernetesCluster cluster() const;

 private:
  TemporaryFolder folder_;
  ApiAccess access_;
  std::unique_ptr<httplib::SSLServer> server_;
  std::thread thread_;
};

// Answers with a Status object.
void Refuse(httplib::Response& response, int status, const std::string& why);

}  // namespace ripplemap::kubernetes
