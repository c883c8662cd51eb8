#include "plumbing/metrics/metrics_server.h"

#include <httplib.h>

#include "plumbing/base/clock.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr size_t kWorkers = 2;
constexpr int kServiceUnavailable = 503;

void AnswerHealth(const Metrics& metrics, httplib::Response& response) {
  std::string text;
  for (const auto& [part, problem] : metrics.Problems()) text += fmt::format("{}: {}\n", part, problem);
  if (!text.empty()) response.status = kServiceUnavailable;
  response.set_content(text.empty() ? "ok\n" : text, "text/plain; charset=utf-8");
}

}  // namespace

MetricsServer::MetricsServer(const std::string& listen, const Metrics& metrics)
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kWorkers); };
  server_->set_keep_alive_max_count(1).set_payload_max_length(0);
  server_->set_socket_options([](int socket) {  // the default would let two nodes share the port
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server_->Get("/metrics", [&metrics](const httplib::Request&, httplib::Response& response) {
    response.set_content(metrics.Text(), "text/plain; version=0.0.4");
  });
  server_->Get("/healthz", [&metrics](const httplib::Request&, httplib::Response& response) {
    AnswerHealth(metrics, response);
  });
  const std::optional<Endpoint> endpoint = Endpoint::Parse(listen);
  if (!endpoint || !server_->bind_to_port(endpoint->host, endpoint->port)) {
    throw Error("can't serve metrics on {}: it is in use, or not this machine's", listen);
  }
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  while (!server_->is_running()) SleepFor(kMillisecond);  // stop() does nothing before that
}

MetricsServer::~MetricsServer() { server_->stop(); }

}  // namespace ripplemap
