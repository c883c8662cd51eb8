#include "mesh/faults/watch/api_reader.h"

#include <absl/strings/ascii.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "plumbing/base/file.h"

namespace ripplemesh {
namespace {

constexpr Micros kReadPeriod = 400 * ripplemap::kMillisecond;
constexpr time_t kTimeoutSeconds = 2;
constexpr int kOk = 200;

}  // namespace

ApiReader::ApiReader(const Access& access, ripplemap::pb::Peer controller, HistoryWriter& history)
    : controller_(std::move(controller)),
      authority_file_(access.config.tls().authority()),
      token_(absl::StripAsciiWhitespace(ripplemap::ReadFile(access.config.client().token()))),
      history_(history),
      repeater_(kReadPeriod, [this](const auto&) { Read(); }) {}

void ApiReader::Read() {
  httplib::Client client("https://" + controller_.http_address());
  client.set_ca_cert_path(authority_file_);
  client.set_bearer_token_auth(token_);
  client.set_connection_timeout(kTimeoutSeconds);
  client.set_read_timeout(kTimeoutSeconds);
  const Micros began = Now();
  const httplib::Result answer = client.Get("/api/v1/coverage?limit=1");
  if (!answer || answer->status != kOk) return;  // a refusal promises nothing
  history_.Add([&](Event& event) {
    history::Read& read = *event.mutable_read();
    read.set_controller(controller_.name());
    read.set_began(began);
    read.set_version(nlohmann::json::parse(answer->body).at("version"));
    read.set_by_https(true);
  });
}

}  // namespace ripplemesh
