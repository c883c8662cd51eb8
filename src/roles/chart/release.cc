#include "roles/chart/release.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

namespace ripplemap::chart {
namespace {

constexpr Micros kApiPatience = kMinute;
constexpr int kForbidden = 403;
constexpr int kTooManyRequests = 429;
constexpr int kServerError = 500;

kubernetes::ApiRequest MergePatch(const std::string& path, const std::string& patch) {
  return {.method = "PATCH", .path = path, .body = patch, .content_type = "application/merge-patch+json"};
}

}  // namespace

std::string Release::Path(std::string_view collection, std::string_view name, std::string_view group) const {
  return fmt::format("/{}/namespaces/{}/{}{}{}", group, name_space_, collection, name.empty() ? "" : "/",
                     name);
}

void Release::Insist(const std::function<void()>& request) {
  std::string failure;
  const bool answered = WaitUntil(kApiPatience, [&] {
    try {
      request();
      return true;
    } catch (const kubernetes::Refusal& refusal) {
      // A server that has just come back forbids everything until it has read the roles.
      const bool passing = refusal.status() >= kServerError || refusal.status() == kTooManyRequests ||
                           (refusal.status() == kForbidden && !failure.empty());
      if (!passing) throw;
      failure = refusal.what();
    } catch (const Error& error) {
      failure = error.what();
    }
    return false;
  });
  if (!answered) throw Error("{}", failure);
}

std::string Release::Call(const kubernetes::ApiRequest& request) {
  std::string body;
  Insist([&] { body = api_.Call(request); });
  return body;
}

std::optional<std::string> Release::CallIfFound(const kubernetes::ApiRequest& request) {
  try {
    return Call(request);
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
  Call({.method = "PATCH",
        .path = path + "?fieldManager=ripplemap&force=true",
        .body = manifest,
        .content_type = "application/apply-patch+yaml"});
}

void Release::Patch(const std::string& path, const std::string& patch) { Call(MergePatch(path, patch)); }

void Release::PatchIfFound(const std::string& path, const std::string& patch) {
  CallIfFound(MergePatch(path, patch));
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

bool Release::WaitUntil(Micros patience, const std::function<bool()>& condition) {
  const Micros deadline = Steady() + patience;
  while (!condition()) {
    if (Steady() >= deadline) return false;
    api_.Pause();
  }
  return true;
}

bool Release::WaitUntilGone(Micros patience, const std::string& path) {
  return WaitUntil(patience, [&] { return !Get(path); });
}

std::string PodsOf(std::string_view components) {
  return fmt::format("app.kubernetes.io/name=ripplemap,app.kubernetes.io/component in ({})", components);
}

}  // namespace ripplemap::chart
