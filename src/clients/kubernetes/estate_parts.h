// What the files of Estate share.
#pragma once

#include <fmt/format.h>

#include "clients/kubernetes/estate.h"

namespace ripplemap::kubernetes {

// Beside a server of its name, a Job or a CronJob has its kind at the end of its own.
inline constexpr std::array kServerKinds = {"Deployment", "StatefulSet", "DaemonSet"};
inline std::string SuffixOf(std::string_view kind) {
  return kind == "Job" ? ".job" : kind == "CronJob" ? ".cronjob" : "";
}

inline std::string Key(std::string_view name_space, const Maker& object) {
  return fmt::format("{}/{}/{}", name_space, object.kind, object.name);
}

inline void AddPorts(const std::set<Port>& ports,
                     google::protobuf::RepeatedPtrField<pb::WorkloadPort>& list) {
  for (const Port& port : ports) {
    pb::WorkloadPort& entry = *list.Add();
    entry.set_port(port.number);
    entry.set_udp(port.udp);
  }
}

// After a list, an object's successor may already have its key. Returns whether it had none.
inline bool EraseIfCurrent(absl::flat_hash_map<std::string, std::string>& uids, const std::string& key,
                           const std::string& uid) {
  const auto found = uids.find(key);
  if (found == uids.end() || found->second != uid) return false;
  uids.erase(found);
  return true;
}

}  // namespace ripplemap::kubernetes
