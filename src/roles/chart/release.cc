#include "roles/chart/release.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "plumbing/base/clock.h"

namespace ripplemap::chart {

constexpr Micros kPoll = 250 * kMillisecond;

Release::Release(const kubernetes::ApiAccess& access, std::string name_space)
    : api_(access), name_space_(std::move(name_space)) {}

std::string Release::Path(std::string_view collection, std::string_view name, std::string_view group) const {
  return fmt::format("/{}/namespaces/{}/{}{}{}", group, name_space_, collection, name.empty() ? "" : "/",
                     name);
}

std::optional<std::string> Release::CallIfFound(const kubernetes::ApiRequest& request) {
  try {
    return api_.Call(request);
  } catch (const kubernetes::Refusal& refusal) {
    if (refusal.status() != kubernetes::Refusal::kNotFound) throw;
    return std::nullopt;
  }
}

std::optional<Json> Release::Get(const std::string& path) {
  const std::optional<std::string> body = CallIfFound({.path = path});
  return body ? std::optional(parser_.Parse(*body)) : std::nullopt;
}

void Release::Apply(const std::string& path, const std::string& manifest) {
  api_.Call({.method = "PATCH",
             .path = path + "?fieldManager=ripplemap&force=true",
             .body = manifest,
             .content_type = "application/apply-patch+yaml"});
}

void Release::Delete(const std::string& path) { CallIfFound({.method = "DELETE", .path = path}); }

Files Release::ReadSecret(const std::string& name) {
  Files files;
  const std::optional<Json> secret = Get(Path("secrets", name));
  if (!secret) return files;
  for (const auto& [file, encoded] : (*secret)["data"].Pairs()) absl::Base64Unescape(encoded, &files[file]);
  return files;
}

void Release::WriteSecret(const std::string& name, const Files& files) {
  nlohmann::json secret = {{"apiVersion", "v1"}, {"kind", "Secret"}};
  secret["metadata"] = {{"name", name}, {"labels", {{"app.kubernetes.io/name", "ripplemap"}}}};
  for (const auto& [file, content] : files) secret["data"][file] = absl::Base64Escape(content);
  Apply(Path("secrets", name), secret.dump());
}

bool WaitUntil(Micros patience, const std::function<bool()>& condition) {
  const Micros deadline = SystemClock().Steady() + patience;
  while (!condition()) {
    if (SystemClock().Steady() >= deadline) return false;
    SleepFor(kPoll);
  }
  return true;
}

}  // namespace ripplemap::chart
