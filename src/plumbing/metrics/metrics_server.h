#pragma once

#include <memory>
#include <string>

#include "plumbing/metrics/metrics.h"

namespace ripplemap {

class HttpServer;

// Serves /metrics, and /healthz (200, or 503 with a line for each problem), in plain HTTP until destroyed.
class MetricsServer {
 public:
  // `metrics` must outlive the server. Throws Error if it can't listen.
  MetricsServer(const std::string& listen, const Metrics& metrics);
  ~MetricsServer();

 private:
  std::unique_ptr<HttpServer> server_;
};

}  // namespace ripplemap
