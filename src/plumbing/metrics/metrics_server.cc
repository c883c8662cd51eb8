#include "plumbing/metrics/metrics_server.h"

#include "plumbing/base/error.h"
#include "plumbing/http/http_server.h"

namespace ripplemap {
namespace {

constexpr size_t kWorkers = 2;

HttpResponse Text(int status, std::string text, const char* type = "text/plain; charset=utf-8") {
  return {.status = status, .headers = {{"Content-Type", type}}, .body = std::move(text)};
}

std::string Lines(const std::map<std::string, std::string>& problems) {
  std::string text;
  for (const auto& [part, problem] : problems) text += fmt::format("{}: {}\n", part, problem);
  return text;
}

HttpResponse Health(const Metrics& metrics) {
  const std::string own = Lines(metrics.Problems());
  return Text(own.empty() ? 200 : 503, (own.empty() ? "ok\n" : own) + Lines(metrics.OutsideProblems()));
}

HttpResponse Answer(const Metrics& metrics, const HttpRequest& request) {
  if (request.method != "GET" && request.method != "HEAD") return Text(405, "use GET\n");
  if (request.path == "/metrics") return Text(200, metrics.Text(), "text/plain; version=0.0.4");
  return request.path == "/healthz" ? Health(metrics) : Text(404, "there are only /metrics and /healthz\n");
}

}  // namespace

MetricsServer::MetricsServer(const std::string& listen, const Metrics& metrics) {
  const std::optional<Endpoint> endpoint = Endpoint::Parse(listen);
  if (!endpoint) throw Error("can't serve metrics on \"{}\": expected ADDRESS:PORT", listen);
  server_ = std::make_unique<HttpServer>(
      HttpOptions{.listen = *endpoint, .reading_threads = kWorkers},
      [&metrics](const HttpRequest& request) { return Answer(metrics, request); });
}

MetricsServer::~MetricsServer() = default;

}  // namespace ripplemap
