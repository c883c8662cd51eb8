#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "clients/kubernetes/api_client.h"
#include "clients/kubernetes/json.h"

namespace ripplemap::chart {

using kubernetes::Json;
using Files = std::map<std::string, std::string>;  // contents, by name

// The chart's objects in Kubernetes, as its hooks read and change them. Failures throw Error.
class Release {
 public:
  Release(const kubernetes::ApiAccess& access, std::string name_space);

  const std::string& name_space() const { return name_space_; }
  kubernetes::ApiClient& api() { return api_; }
  // That of one of the namespace's objects, or with no name of the collection.
  std::string Path(std::string_view collection, std::string_view name = "",
                   std::string_view group = "api/v1") const;

  // Nothing if there is no such object. The result lasts until the next call.
  std::optional<Json> Get(const std::string& path);
  // Creates or changes an object, from YAML or JSON.
  void Apply(const std::string& path, const std::string& manifest);
  // Does nothing if there is no such object.
  void Delete(const std::string& path);

  // Empty if there is no such Secret.
  Files ReadSecret(const std::string& name);
  void WriteSecret(const std::string& name, const Files& files);

 private:
  std::optional<std::string> CallIfFound(const kubernetes::ApiRequest& request);

  kubernetes::ApiClient api_;
  const std::string name_space_;
  kubernetes::JsonParser parser_;
};

// Returns whether it came true in time.
bool WaitUntil(Micros patience, const std::function<bool()>& condition);

}  // namespace ripplemap::chart
