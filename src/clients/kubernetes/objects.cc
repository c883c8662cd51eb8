#include "clients/kubernetes/objects.h"

#include <algorithm>
#include <array>
#include <regex>

#include "engine/catalog/budget_share.h"
#include "formats/catalog_file/text.h"
#include "plumbing/base/error.h"

namespace ripplemap::kubernetes {
namespace {

constexpr const char* kBudget = "ripplemap.io/budget";
constexpr const char* kLongestRequest = "ripplemap.io/longest-request";
constexpr const char* kHasSandbox = "PodReadyToStartContainers";
// A runtime may note a container's start only once that is running.
constexpr Micros kLongestStart = 5 * kSecond;

constexpr std::array kRevisionHashes = {"pod-template-hash", kRolloutHash};
constexpr std::array kLastingKinds = {"Deployment", "StatefulSet", "DaemonSet",
                                      "CronJob",    "Rollout",     "StaticPod"};
constexpr std::array kJobNames = {"job-name", "batch.kubernetes.io/job-name"};
constexpr std::array kOtherPassingLabels = {"controller-revision-hash",
                                            "pod-template-generation",
                                            "controller-uid",
                                            "batch.kubernetes.io/controller-uid",
                                            "batch.kubernetes.io/job-completion-index",
                                            "apps.kubernetes.io/pod-index",
                                            "statefulset.kubernetes.io/pod-name"};

std::string Without(std::string_view name, const std::string& suffix) {
  if (name.ends_with(suffix)) name.remove_suffix(suffix.size());
  return std::string(name);
}

// A sidecar may be an init container.
std::vector<Json> AllContainers(const Json& parent, std::string_view usual, std::string_view initial) {
  std::vector<Json> all = parent[usual].Items();
  for (const Json& container : parent[initial].Items()) all.push_back(container);
  return all;
}

std::vector<Json> ContainersOf(const Json& pod) {
  return AllContainers(pod["spec"], "containers", "initContainers");
}

std::vector<Json> StatusesOf(const Json& pod) {
  return AllContainers(pod["status"], "containerStatuses", "initContainerStatuses");
}

void AddProbePorts(const Json& container, std::set<uint32_t>& ports) {
  for (const char* probe : {"livenessProbe", "readinessProbe", "startupProbe"}) {
    for (const char* method : {"httpGet", "tcpSocket", "grpc"}) {
      const Json port = container[probe][method]["port"];
      if (port.Number() > 0) ports.insert(port.Number());
      if (port.Text().empty()) continue;
      for (const Json& named : container["ports"].Items()) {
        if (named["name"].Text() == port.Text()) ports.insert(named["containerPort"].Number());
      }
    }
  }
}

// The groups of the built-in kinds that make pods have no domain, and a custom one must have one.
bool IsCustomController(const Json& owner) {
  return owner["controller"].IsTrue() && owner["apiVersion"].Text().find('.') != std::string_view::npos;
}

// Only a custom object says whether its name was generated, and it can't be read. But one whose pods run to
// completion is a run, and a word that they don't know themselves was drawn.
std::string WithoutDrawnSuffix(const std::string& owner, const Json& pod) {
  static const std::regex kGenerated("(.+)-([bcdfghj-np-tv-xz]{5})");
  const std::string_view policy = pod["spec"]["restartPolicy"].Text();
  std::smatch match;
  if ((policy != "Never" && policy != "OnFailure") || !std::regex_match(owner, match, kGenerated))
    return owner;
  const auto knows_it = [&](const Json& container) {
    return container["name"].Text() == match.str(2) ||
           container["image"].Text().find(match.str(2)) != std::string_view::npos;
  };
  return std::ranges::any_of(ContainersOf(pod), knows_it) ? owner : match.str(1);
}

bool HasCustomOwner(const Json& metadata) {
  return metadata["labels"][kRevisionHashes[1]].Exists() ||
         std::ranges::any_of(metadata["ownerReferences"].Items(), IsCustomController);
}

uint32_t ParseLongestRequest(const std::string& text) {
  pb::Catalog::Service service;
  catalog_file::SetLongestRequest(text, service);
  return service.longest_request_ms();
}

}  // namespace

Port PortIn(const Json& entry, std::string_view field) {
  return {static_cast<uint32_t>(entry[field].Number()), entry["protocol"].Text() == "UDP"};
}

void Limits::Tighten(const Limits& other) {
  if (other.budget_ppm) budget_ppm = std::min(*other.budget_ppm, budget_ppm.value_or(kFullBudgetPpm));
  longest_request_ms = std::max(longest_request_ms, other.longest_request_ms);
  if (mistake.empty()) mistake = other.mistake;
  has_custom_owner |= other.has_custom_owner;
}

Limits LimitsOf(const Json& object) {
  const Json annotations = object["metadata"]["annotations"];
  Limits limits = {.has_custom_owner = HasCustomOwner(object["metadata"])};
  try {
    if (annotations[kBudget].Exists())
      limits.budget_ppm = ParseBudgetShare(kBudget, annotations[kBudget].String());
    if (annotations[kLongestRequest].Exists())
      limits.longest_request_ms = ParseLongestRequest(annotations[kLongestRequest].String());
  } catch (const Error& error) {
    return {.budget_ppm = 0, .mistake = error.what()};
  }
  return limits;
}

Traits TraitsOf(const Json& pod, std::string_view workload) {
  Traits traits{.labels = pod["metadata"]["labels"].Pairs(),
                .limits = LimitsOf(pod),
                .host_network = pod["spec"]["hostNetwork"].IsTrue()};
  std::erase_if(traits.labels, [&](const auto& label) {
    const auto among = [&](const auto& keys) { return std::ranges::count(keys, label.first) > 0; };
    return among(kRevisionHashes) || among(kOtherPassingLabels) ||
           (among(kJobNames) && label.second != workload);
  });
  for (const Json& container : ContainersOf(pod)) {
    for (const Json& port : container["ports"].Items()) traits.ports.insert(PortIn(port, "containerPort"));
    AddProbePorts(container, traits.probe_ports);
  }
  return traits;
}

Maker MakerOf(const Json& object, std::string_view kind) {
  const Json metadata = object["metadata"];
  for (const Json& owner : metadata["ownerReferences"].Items()) {
    if (!owner["controller"].IsTrue()) continue;
    Maker maker{owner["kind"].String(), owner["name"].String()};
    if (maker.kind == "Node") return {"StaticPod", Without(metadata["name"].Text(), "-" + maker.name)};
    if (IsCustomController(owner))
      return {maker.kind,
              WithoutDrawnSuffix(maker.name, kind == "Pod" ? object : object["spec"]["template"])};
    if (maker.kind != "ReplicaSet") return maker;
    // This spares us a watch of Deployments' ReplicaSets, of which each keeps ten.
    for (const char* hash : kRevisionHashes) {
      const std::string name = Without(maker.name, "-" + metadata["labels"][hash].String());
      if (name != maker.name) return {hash == kRevisionHashes[0] ? "Deployment" : "Rollout", name};
    }
    return maker;
  }
  const std::string prefix = Without(metadata["generateName"].Text(), "-");
  Maker itself = {std::string(kind), prefix.empty() ? metadata["name"].String() : prefix};
  // A pod that its controller has let go would otherwise have that one's name.
  for (const char* hash : {kRevisionHashes[0], kRevisionHashes[1], "controller-revision-hash"}) {
    if (kind == "Pod" && metadata["labels"][hash].Exists())
      return {itself.kind, Without(itself.name, "-" + metadata["labels"][hash].String()) + kReleased};
  }
  return itself;
}

std::string LastingName(const Maker& maker) {
  // A number or a hash of five places or more, or five of the letters that Kubernetes draws, with a digit.
  static const std::string kDrawn = "(?=[a-z]*[0-9])([0-9a-f]{5,}|[bcdfghj-np-tv-xz24-9]{5})";
  static const std::regex kOfRun("(-" + kDrawn + ")+$");
  static const std::regex kOfJob("([-.](v?[0-9]+|" + kDrawn + "))+$");
  if (std::ranges::count(kLastingKinds, maker.kind) > 0) return maker.name;
  return std::regex_replace(maker.name, maker.kind == "Job" ? kOfJob : kOfRun, "");
}

std::string HostNameOf(const Json& pod) {
  constexpr size_t kLongest = 63;
  if (pod["spec"]["hostNetwork"].IsTrue()) return "";
  const Json chosen = pod["spec"]["hostname"];
  const std::string name = (chosen.Exists() ? chosen : pod["metadata"]["name"]).String().substr(0, kLongest);
  return name.substr(0, name.find_last_not_of("-.") + 1);
}

Json ConditionOf(const Json& object, std::string_view type) {
  for (const Json& condition : object["status"]["conditions"].Items()) {
    if (condition["type"].Text() == type) return condition;
  }
  return Json(simdjson::NO_SUCH_FIELD);
}

bool IsReady(const Json& object) { return ConditionOf(object, "Ready")["status"].Text() == "True"; }

bool AwaitsSandbox(const Json& pod) {
  const std::string_view phase = pod["status"]["phase"].Text();
  return ConditionOf(pod, kHasSandbox)["status"].Text() == "False" &&
         (phase == "Running" || phase == "Pending") && pod["spec"]["restartPolicy"].Text() != "Never" &&
         !pod["metadata"]["deletionTimestamp"].Exists();
}

std::vector<std::string> OwnAddressesOf(const Json& pod) {
  std::vector<std::string> addresses;
  if (pod["spec"]["hostNetwork"].IsTrue()) return addresses;
  for (const Json& address : pod["status"]["podIPs"].Items()) addresses.push_back(address["ip"].String());
  return addresses;
}

std::set<Port> HostPortsOf(const Json& pod) {
  const char* field = pod["spec"]["hostNetwork"].IsTrue() ? "containerPort" : "hostPort";
  std::set<Port> ports;
  for (const Json& container : ContainersOf(pod)) {
    for (const Json& port : container["ports"].Items()) {
      if (port[field].Number() > 0) ports.insert(PortIn(port, field));
    }
  }
  return ports;
}

Micros StartOf(const Json& pod) {
  const Micros accepted = pod["status"]["startTime"].Time();
  if (accepted == 0) return pod["metadata"]["creationTimestamp"].Time();
  // It may wait for its volumes for any time after that. Only the last two runs of a container are on record.
  std::optional<Micros> first;
  for (const Json& container : StatusesOf(pod)) {
    const auto restarts = container["restartCount"].Number();
    const Json last = container["lastState"]["terminated"];
    const Json state = container["state"];
    if (restarts == 0 && state["waiting"].Exists() && !last.Exists()) continue;
    const Json run =
        restarts > 0 || last.Exists() ? last : state[state["running"].Exists() ? "running" : "terminated"];
    const bool is_first = restarts == 0 || (restarts == 1 && !state["waiting"].Exists());
    const Micros started = is_first ? run["startedAt"].Time() : 0;
    first = std::min(started, first.value_or(started));
  }
  const Json sandbox = ConditionOf(pod, kHasSandbox);
  if (!first && sandbox["status"].Text() == "True") first = sandbox["lastTransitionTime"].Time();
  return std::max(accepted, first.value_or(0) - kLongestStart);
}

Micros EndOf(const Json& pod, Micros now) {
  const std::string_view phase = pod["status"]["phase"].Text();
  if (phase != "Succeeded" && phase != "Failed") return 0;
  // An evicted pod may stay for days with no times for its containers. Its address went with its sandbox.
  const Json sandbox = ConditionOf(pod, kHasSandbox);
  const Micros torn_down = sandbox["status"].Text() == "False" ? sandbox["lastTransitionTime"].Time() : 0;
  const Micros latest = torn_down > 0 ? std::min(torn_down + kSecond, now) : now;
  Micros end = 0;
  for (const Json& container : StatusesOf(pod)) {
    const Micros finished = container["state"]["terminated"]["finishedAt"].Time();
    if (finished <= 0) return latest;
    end = std::max(end, finished + kSecond);  // the API drops the fraction
  }
  return end != 0 ? end : latest;
}

}  // namespace ripplemap::kubernetes
