#include "clients/kubernetes/testing/mock_api.h"

#include <nlohmann/json.hpp>

#include "plumbing/pki/authority.h"

namespace ripplemap::kubernetes {

constexpr size_t kThreads = 32;  // each open connection keeps one

MockApi::MockApi(const httplib::Server::Handler& handler, const std::string& certified_host) {
  const auto write = [this](const char* name, const std::string& content) {
    WriteFile(folder_.path() / name, content);
    return (folder_.path() / name).string();
  };
  const Credentials tls = Authority().Issue({Role::kController, "api"}, {certified_host});
  server_ = std::make_unique<httplib::SSLServer>(write("certificate", tls.certificate).c_str(),
                                                 write("key", tls.key).c_str());
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server_->set_tcp_nodelay(true).set_keep_alive_timeout(1);
  const auto guarded = [handler](const httplib::Request& request, httplib::Response& response) {
    if (request.get_header_value("Authorization") != std::string("Bearer ") + kToken)
      return Refuse(response, 401, "Unauthorized");
    handler(request, response);
  };
  server_->Get(".*", guarded).Post(".*", guarded).Patch(".*", guarded).Delete(".*", guarded);
  access_ = {.server = fmt::format("https://127.0.0.1:{}", server_->bind_to_any_port("127.0.0.1")),
             .authority_file = write("authority", tls.authority),
             .token_file = write("token", std::string(kToken) + "\n")};
  thread_ = std::thread([this] { server_->listen_after_bind(); });
  while (!server_->is_running()) std::this_thread::yield();
}

MockApi::~MockApi() {
  server_->stop();
  thread_.join();
}

pb::KubernetesCluster MockApi::cluster() const {
  pb::KubernetesCluster cluster;
  cluster.set_site("east");
  cluster.set_server(access_.server);
  cluster.set_authority(access_.authority_file);
  cluster.set_token(access_.token_file);
  cluster.set_own_namespace("ripplemap");
  return cluster;
}

void Refuse(httplib::Response& response, int status, const std::string& why) {
  response.status = status;
  response.body = nlohmann::json({{"kind", "Status"}, {"code", status}, {"message", why}}).dump();
}

}  // namespace ripplemap::kubernetes
