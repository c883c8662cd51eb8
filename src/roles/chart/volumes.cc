#include "roles/chart/volumes.h"

#include <absl/strings/charconv.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <array>
#include <nlohmann/json.hpp>

#include "clients/kubernetes/objects.h"
#include "plumbing/base/log.h"

namespace ripplemap::chart {
namespace {
using nlohmann::json;

constexpr const char* kNodes = "/api/v1/nodes";
constexpr const char* kVolumes = "/api/v1/persistentvolumes";
constexpr const char* kClaims = "persistentvolumeclaims";
constexpr const char* kHostLabel = "kubernetes.io/hostname";
constexpr const char* kPolicy = "persistentVolumeReclaimPolicy";

constexpr const char* kNodeNote = "ripplemap.io/node";
constexpr const char* kSiteNote = "ripplemap.io/site";
constexpr const char* kClusterNote = "ripplemap.io/cluster-name";
constexpr const char* kHoldingNote = "ripplemap.io/holds-v1";
constexpr const char* kErasingNote = "ripplemap.io/erasing";
constexpr const char* kFirstClaimNote = "ripplemap.io/first-claim";
constexpr const char* kDisposableNote = "ripplemap.io/disposable";
constexpr std::array<std::string_view, 3> kHoldings = {"nothing", "records", "records and map"};

std::string VolumePath(const std::string& name) { return fmt::format("{}/{}", kVolumes, name); }
std::string ClaimName(size_t server) { return "data-" + PodName(server); }
std::string HostOf(const Json& node) { return node["metadata"]["labels"][kHostLabel].String(); }
std::string_view WordsFor(Holding holding) { return kHoldings.at(static_cast<size_t>(holding)); }

// 0 if the claim is no server's.
size_t ServerOfClaim(const std::string& name) {
  size_t server = 0;
  const bool numbered =
      absl::SimpleAtoi(absl::StripSuffix(absl::StripPrefix(name, "data-ripplemap-server-"), "-0"), &server);
  return numbered && name == ClaimName(server) ? server : 0;
}

// A volume of which nothing is known may hold anything.
Holding ReadHolding(const Json& note, size_t server, const std::optional<Layout>& configured) {
  const Holding least = configured ? HoldingOf(server, *configured) : Holding::kNothing;
  if (configured && !note.Exists()) return least;
  for (const Holding holding : {Holding::kNothing, Holding::kRecords}) {
    if (note.Text() == WordsFor(holding)) return std::max(holding, least);
  }
  return Holding::kRecordsAndMap;
}

Volume ReadVolume(const Json& object, const std::optional<Layout>& configured) {
  const Json notes = object["metadata"]["annotations"];
  const Json spec = object["spec"];
  Volume volume;
  volume.server = ServerOfClaim(spec["claimRef"]["name"].String());
  volume.node = notes[kNodeNote].String();
  if (!volume.node.empty()) volume.path = spec["hostPath"]["path"].String();
  volume.name = NameOf(object);
  volume.storage_class = spec["storageClassName"].String();
  volume.capacity = spec["capacity"]["storage"].String();
  volume.name_space = spec["claimRef"]["namespace"].String();
  volume.claim_uid = spec["claimRef"]["uid"].String();
  volume.site = configured && !notes[kSiteNote].Exists() ? configured->site : notes[kSiteNote].String();
  if (configured) volume.cluster_name = configured->cluster_name;
  if (notes[kClusterNote].Exists()) volume.cluster_name = notes[kClusterNote].String();
  volume.holding = ReadHolding(notes[kHoldingNote], volume.server, configured);
  volume.claimed = object["status"]["phase"].Text() == "Bound";
  volume.created = object["metadata"]["creationTimestamp"].Time();
  volume.awaited_first_claim = notes[kFirstClaimNote].Exists();
  volume.given_up = IsEnding(object);
  volume.erasing = notes[kErasingNote].Exists();
  volume.disposable = spec[kPolicy].Text() == "Delete" || notes[kDisposableNote].Exists();
  if (spec[kPolicy].Text() == "Delete" && object["status"]["phase"].Text() == "Released")
    volume.given_up = true;
  return volume;
}

bool Tolerates(const json& toleration, const Json& taint) {
  const auto fits = [&](const char* field) { return toleration.value(field, "") == taint[field].Text(); };
  const bool any_value = toleration.value("operator", "") == "Exists";
  return (fits("effect") || toleration.value("effect", "").empty()) && (any_value || fits("value")) &&
         (fits("key") || (any_value && toleration.value("key", "").empty()));
}

double BytesIn(const std::string& quantity) {
  static const std::map<std::string_view, double> kUnits = {
      {"m", 1e-3},    {"", 1},        {"k", 1e3},     {"M", 1e6},     {"G", 1e9},
      {"T", 1e12},    {"P", 1e15},    {"E", 1e18},    {"Ki", 0x1p10}, {"Mi", 0x1p20},
      {"Gi", 0x1p30}, {"Ti", 0x1p40}, {"Pi", 0x1p50}, {"Ei", 0x1p60}};
  const std::string_view text = std::string_view(quantity).substr(quantity.starts_with('+') ? 1 : 0);
  double number = 0;
  const auto [rest, error] = absl::from_chars(text.data(), text.data() + text.size(), number);
  const auto unit = kUnits.find(text.substr(rest - text.data()));
  if (error != std::errc() || unit == kUnits.end()) throw Error("{:?} is no size, such as 100Gi", quantity);
  return number * unit->second;
}

}  // namespace

// A StatefulSet makes a claim and its first pod together, so a pod of the claim's age has had no forerunner.
bool HasNeverRun(const Volume& volume, const ServerPod& pod) {
  constexpr Micros kTogether = 2 * kSecond;  // far less than a pod takes to start, serve and end
  const bool has_first_claim = volume.awaited_first_claim || volume.created >= volume.claim_created;
  return volume.claimed && has_first_claim && pod.node.empty() && pod.created >= volume.claim_created &&
         pod.created <= volume.claim_created + kTogether;
}

void RequireRetainingClass(Release& release, const std::string& storage_class) {
  const std::optional<Json> found = release.Get("/apis/storage.k8s.io/v1/storageclasses/" + storage_class);
  if (!found || (*found)["reclaimPolicy"].Text() == "Retain" ||
      (*found)["provisioner"].Text() == "kubernetes.io/no-provisioner")
    return;
  throw Error(
      "the storage class {:?} deletes a volume with its claim, so deleting the namespace could delete a "
      "server's data. Use a class with `reclaimPolicy: Retain`, or set servers.acceptDeletingClass=true, and "
      "then upgrade whenever you have replaced a volume",
      storage_class);
}

bool IsLargeEnough(const Volume& volume, const std::string& size) {
  return BytesIn(volume.capacity) >= BytesIn(size);
}

Holding HoldingOf(size_t server, const Size& size) {
  if (server > size.servers) return Holding::kNothing;
  return server > size.controllers ? Holding::kRecords : Holding::kRecordsAndMap;
}

std::vector<Volume> ListVolumes(Release& release, const std::optional<Layout>& configured) {
  std::vector<Volume> volumes =
      release.List(kVolumes, "", [&](const Json& object) { return ReadVolume(object, configured); });
  std::erase_if(volumes, [](const Volume& volume) { return volume.server == 0; });
  std::ranges::stable_sort(volumes, {}, &Volume::server);
  // A volume's phase lags behind its claim.
  const auto listed = release.List(release.Path(kClaims), "", [](const Json& claim) {
    return std::pair(claim["metadata"]["uid"].String(), claim["metadata"]["creationTimestamp"].Time());
  });
  const std::map<std::string, Micros> claims(listed.begin(), listed.end());
  for (Volume& volume : volumes) {
    if (volume.name_space != release.name_space()) continue;
    volume.claimed = claims.contains(volume.claim_uid);
    if (volume.claimed) volume.claim_created = claims.at(volume.claim_uid);
  }
  return volumes;
}

void Keep(Release& release, const Volume& volume, Holding holding) {
  json patch;
  patch["metadata"]["annotations"][kHoldingNote] = WordsFor(holding);
  if (!volume.site.empty()) patch["metadata"]["annotations"][kSiteNote] = volume.site;
  if (volume.cluster_name) patch["metadata"]["annotations"][kClusterNote] = *volume.cluster_name;
  if (volume.disposable) {
    patch["metadata"]["annotations"][kDisposableNote] = "true";
    patch["spec"][kPolicy] = "Retain";
  }
  release.Patch(VolumePath(volume.name), patch.dump());
}

void Offer(Release& release, const Volume& volume) {
  if (volume.claim_uid.empty() && volume.name_space == release.name_space()) return;
  json patch;
  patch["metadata"]["annotations"][kFirstClaimNote] = nullptr;
  patch["spec"]["claimRef"] = {
      {"namespace", release.name_space()}, {"uid", nullptr}, {"resourceVersion", nullptr}};
  release.Patch(VolumePath(volume.name), patch.dump());
  LogInfo("took up an earlier install's volume", {{"volume", volume.name}});
}

void MarkErasing(Release& release, const Volume& volume) {
  json patch;
  patch["metadata"]["annotations"][kErasingNote] = "true";
  release.Patch(VolumePath(volume.name), patch.dump());
}

void CreateVolume(Release& release, const Folder& folder, const Layout& layout) {
  const std::string name = ServerName(folder.server);
  json volume = {{"apiVersion", "v1"}, {"kind", "PersistentVolume"}};
  volume["metadata"] = {{"name", name},
                        {"annotations",
                         {{kNodeNote, folder.node},
                          {kFirstClaimNote, "true"},
                          {kSiteNote, layout.site},
                          {kHoldingNote, WordsFor(HoldingOf(folder.server, layout))}}}};
  if (layout.cluster_name) volume["metadata"]["annotations"][kClusterNote] = *layout.cluster_name;
  json& spec = volume["spec"];
  spec["accessModes"] = json::array({"ReadWriteOnce"});
  spec["capacity"]["storage"] = "1Gi";  // nothing enforces it
  spec["claimRef"] = {{"namespace", release.name_space()}, {"name", ClaimName(folder.server)}};
  spec["hostPath"] = {{"path", folder.path}, {"type", "DirectoryOrCreate"}};
  spec["nodeAffinity"]["required"]["nodeSelectorTerms"][0]["matchExpressions"][0] = {
      {"key", kHostLabel}, {"operator", "In"}, {"values", json::array({folder.node})}};
  release.Apply(VolumePath(name), volume.dump());
  LogInfo("placed a server", {{"server", name}, {"node", folder.node}});
}

void DeleteVolume(Release& release, const Volume& volume) {
  const std::string path = VolumePath(volume.name);
  if (volume.disposable && !volume.given_up)
    release.Patch(path, json({{"spec", {{kPolicy, "Delete"}}}}).dump());
  if (volume.claimed && volume.name_space == release.name_space()) {
    release.Delete(release.Path(kClaims, ClaimName(volume.server)));
    release.Delete(release.Path("pods", PodName(volume.server)));  // its next one makes a new claim
  }
  if (!volume.disposable) release.Delete(path);
  if (!release.WaitUntilGone(kMinute, path))
    throw Error("the volume {} is still in use, in the namespace {}", volume.name, volume.name_space);
}

void AwaitDeletedClaims(Release& release) {
  size_t server = 0;
  const bool gone = release.WaitUntil(kMinute, [&] {
    server = 0;
    const auto read = [](const Json& claim) { return IsEnding(claim) ? ServerOfClaim(NameOf(claim)) : 0; };
    for (const size_t one : release.List(release.Path(kClaims), "", read)) server = std::max(server, one);
    return server == 0;
  });
  if (!gone) {
    throw Error("the claim {} has been deleted: delete the pod {} too, and try again", ClaimName(server),
                PodName(server));
  }
}

std::vector<Candidate> ListCandidates(Release& release, const std::string& selector,
                                      const std::string& tolerations) {
  const json tolerated = json::parse(tolerations);
  std::set<std::string> selected;
  if (!selector.empty()) {
    for (const std::string& host : release.List(kNodes, selector, HostOf)) selected.insert(host);
  }
  return release.List(kNodes, "", [&](const Json& node) {
    const Json labels = node["metadata"]["labels"];
    const bool tainted = std::ranges::any_of(node["spec"]["taints"].Items(), [&](const Json& taint) {
      return taint["effect"].Text() != "PreferNoSchedule" &&
             std::none_of(tolerated.begin(), tolerated.end(),
                          [&](const json& one) { return Tolerates(one, taint); });
    });
    return Candidate{.name = HostOf(node),
                     .zone = labels["topology.kubernetes.io/zone"].String(),
                     .usable = kubernetes::IsReady(node) && !node["spec"]["unschedulable"].IsTrue() &&
                               labels["kubernetes.io/os"].Text() == "linux" && !tainted &&
                               (selector.empty() || selected.contains(HostOf(node)))};
  });
}

bool NodeIsGone(const Folder& folder, const std::vector<Candidate>& nodes) {
  return !folder.node.empty() && std::ranges::count(nodes, folder.node, &Candidate::name) == 0;
}

}  // namespace ripplemap::chart
