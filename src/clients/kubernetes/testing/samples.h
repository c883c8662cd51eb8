// Objects as an API server gives them. Each has its name as its UID.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace ripplemap::kubernetes {

using Object = nlohmann::json;

inline Object Named(const std::string& name, const std::string& name_space = "shop") {
  return {{"metadata", {{"name", name}, {"namespace", name_space}, {"uid", name}, {"resourceVersion", "1"}}}};
}

inline Object MadeBy(Object object, const std::string& kind, const std::string& name) {
  object["metadata"]["ownerReferences"][0] = {{"kind", kind}, {"name", name}, {"controller", true}};
  return object;
}

inline Object SampleNode(const std::string& name, const std::string& address = "10.0.0.1") {
  Object node = Named(name, "");
  node["metadata"]["labels"] = {{"kubernetes.io/hostname", name}, {"kubernetes.io/os", "linux"}};
  node["status"]["addresses"] = {{{"type", "Hostname"}, {"address", name}},
                                 {{"type", "InternalIP"}, {"address", address}}};
  node["status"]["conditions"][0] = {{"type", "Ready"}, {"status", "True"}};
  return node;
}

// It has run on node1 since second 100.
inline Object SamplePod(const std::string& name, const std::string& address = "10.1.0.2") {
  Object pod = Named(name);
  pod["spec"]["nodeName"] = "node1";
  pod["status"] = {{"phase", "Running"}, {"startTime", "1970-01-01T00:01:40Z"}};
  pod["status"]["podIPs"][0]["ip"] = address;
  return pod;
}

inline Object SampleDeployment(const std::string& name) {
  Object deployment = Named(name);
  deployment["spec"]["selector"]["matchLabels"]["app"] = name;
  deployment["spec"]["template"]["metadata"]["labels"]["app"] = name;
  return deployment;
}

inline Object PodOf(const std::string& deployment, const std::string& name,
                    const std::string& address = "10.1.0.2", const std::string& hash = "7d9f8") {
  Object pod = MadeBy(SamplePod(name, address), "ReplicaSet", deployment + "-" + hash);
  pod["metadata"]["labels"] = {{"app", deployment}, {"pod-template-hash", hash}};
  return pod;
}

inline std::string ListOf(const std::vector<Object>& items, const std::string& version = "1",
                          const std::string& next = "") {
  return Object({{"metadata", {{"resourceVersion", version}, {"continue", next}}}, {"items", items}}).dump();
}

inline std::string EventOf(const std::string& type, Object object, const std::string& version) {
  object["metadata"]["resourceVersion"] = version;
  return Object({{"type", type}, {"object", object}}).dump() + "\n";
}

}  // namespace ripplemap::kubernetes
