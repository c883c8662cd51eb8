#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "roles/chart/api.h"

namespace ripplemap::chart {

inline constexpr Micros kHookPatience = 4 * kMinute;  // Helm gives a hook five by default

using Files = std::map<std::string, std::string>;  // contents, by name

// The chart's objects in Kubernetes, as its hooks read and change them. Each request outlasts a restart of
// the API server. Failures throw Error.
class Release {
 public:
  // `api` must outlive it.
  Release(Api& api, std::string name_space) : api_(api), name_space_(std::move(name_space)) {}

  const std::string& name_space() const { return name_space_; }
  // That of one of the namespace's objects, or with no name of the collection.
  std::string Path(std::string_view collection, std::string_view name = "",
                   std::string_view group = "api/v1") const;

  // Nothing if there is no such object. The result lasts until the next call.
  std::optional<Json> Get(const std::string& path);
  // What `read` makes of each object of a collection.
  template <typename Read>
  auto List(const std::string& path, const std::string& label_selector, const Read& read) {
    std::vector<std::invoke_result_t<Read, Json>> items;
    Insist([&] {
      items.clear();
      api_.List(path, label_selector, [&](const Json& object) { items.push_back(read(object)); });
    });
    return items;
  }
  // Creates or changes an object, from YAML or JSON.
  void Apply(const std::string& path, const std::string& manifest);
  // Changes an object by a JSON merge patch.
  void Patch(const std::string& path, const std::string& patch);
  // These two do nothing if there is no such object.
  void PatchIfFound(const std::string& path, const std::string& patch);
  void Delete(const std::string& path);

  // Empty if there is no such Secret.
  Files ReadSecret(const std::string& name);
  void WriteSecret(const std::string& name, const Files& files);

  std::string Health(const std::string& address, int port) { return api_.Health(address, port); }
  Micros Steady() const { return api_.Steady(); }
  // Returns whether it came true in time.
  bool WaitUntil(Micros patience, const std::function<bool()>& condition);
  bool WaitUntilGone(Micros patience, const std::string& path);

 private:
  void Insist(const std::function<void()>& request);
  std::string Call(const kubernetes::ApiRequest& request);
  std::optional<std::string> CallIfFound(const kubernetes::ApiRequest& request);

  Api& api_;
  const std::string name_space_;
  kubernetes::JsonParser parser_;
};

// Selects the pods of some of the chart's components, such as "server,agent".
std::string PodsOf(std::string_view components);

inline std::string NameOf(const Json& object) { return object["metadata"]["name"].String(); }
inline bool IsEnding(const Json& object) { return object["metadata"]["deletionTimestamp"].Exists(); }

}  // namespace ripplemap::chart
