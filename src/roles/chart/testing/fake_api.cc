#include "roles/chart/testing/fake_api.h"

#include <absl/strings/match.h>
#include <absl/time/time.h>

namespace ripplemap::chart {

using absl::StrContains;

void FakeApi::Admit() {
  if (fault_ && fault_->requests-- == 0) {
    if (fault_->kills) throw Killed();
    away_until_ = now_ + 20 * kSecond;
  }
  if (now_ < away_until_ - 4 * kSecond) throw Error("can't reach the API server");
  if (now_ < away_until_) throw kubernetes::Refusal(403, "it has not read the roles yet");
}

void FakeApi::EndFaults() {
  fault_.reset();
  away_until_ = 0;
}

std::string FakeApi::Call(const kubernetes::ApiRequest& request) {
  Admit();
  if (const size_t name = request.path.find("%3D"); name != std::string::npos) {
    std::vector<Object> items;
    for (const std::string& path : PathsWith("/daemonsets/" + request.path.substr(name + 3)))
      items.push_back(objects_[path]);
    return kubernetes::ListOf(items);
  }
  const std::string path = request.path.substr(0, request.path.find('?'));
  if (StrContains(request.content_type, "apply") && !objects_.contains(path)) Put(path, Object::object());
  if (!objects_.contains(path)) throw kubernetes::Refusal(kubernetes::Refusal::kNotFound, path);
  if (request.method == "PATCH") objects_[path].merge_patch(Object::parse(request.body));
  if (request.method != "DELETE") return objects_[path].dump();
  OnDelete(path);
  Remove(path);
  return "{}";
}

void FakeApi::List(const std::string& path, const std::string& label_selector,
                   const std::function<void(const Json&)>& take) {
  Admit();
  kubernetes::JsonParser parser;
  for (const std::string& item : PathsWith(path + "/")) {
    const Json object = parser.Parse(objects_[item].dump());
    if (StrContains(label_selector, object["metadata"]["labels"]["app.kubernetes.io/component"].String()))
      take(object);
  }
}

void FakeApi::Pause() {
  now_ += 2 * kSecond;
  Reconcile();
}

void FakeApi::Pass(Micros time) {
  for (const Micros end = now_ + time; now_ < end;) Pause();
}

Object* FakeApi::Find(const std::string& path) { return objects_.contains(path) ? &objects_[path] : nullptr; }

void FakeApi::Put(const std::string& path, Object object) {
  Object& metadata = object["metadata"];
  metadata["name"] = path.substr(path.rfind('/') + 1);
  metadata["creationTimestamp"] = absl::FormatTime(absl::FromUnixMicros(now_), absl::UTCTimeZone());
  metadata["uid"] = std::to_string(++uids_);
  if (size_t begin = path.find("/namespaces/"); begin != std::string::npos) {
    begin = path.find('/', begin + 1) + 1;
    metadata["namespace"] = path.substr(begin, path.find('/', begin) - begin);
  }
  objects_[path] = std::move(object);
}

void FakeApi::Remove(const std::string& path) {
  if (StrContains(path, "/pods/") || StrContains(path, "/persistentvolume")) {
    objects_.at(path)["metadata"]["deletionTimestamp"] = "now";
  } else {
    objects_.erase(path);
  }
}

std::vector<std::string> FakeApi::PathsWith(std::string_view part) const {
  std::vector<std::string> paths;
  for (const auto& [path, object] : objects_) {
    if (path.find(part) != std::string::npos) paths.push_back(path);
  }
  return paths;
}

}  // namespace ripplemap::chart
