#include "plumbing/metrics/scrape.h"

#include <httplib.h>

#include <sstream>

namespace ripplemap {

std::map<std::string, double> ScrapeMetrics(const std::string& address) {
  std::map<std::string, double> metrics;
  const httplib::Result answer = httplib::Client("http://" + address).Get("/metrics");
  if (!answer) return metrics;
  std::istringstream lines(answer->body);
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with("ripplemap_")) continue;
    metrics[line.substr(0, line.find_first_of("{ "))] += std::stod(line.substr(line.rfind(' ')));
  }
  return metrics;
}

}  // namespace ripplemap
