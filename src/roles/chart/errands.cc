#include "roles/chart/errands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <filesystem>

#include "plumbing/base/log.h"

namespace ripplemap::chart {
namespace {

constexpr Micros kNodePatience =
    90 * kSecond;  // an uninstall waits three times, and Helm gives it five minutes
constexpr Micros kJobPatience = 40 * kSecond;
constexpr const char* kErrands = "mover";
constexpr const char* kSweeper = "ripplemap-sweeper";

std::string SweeperPath(const std::string& name_space) {
  return fmt::format("/apis/apps/v1/namespaces/{}/daemonsets/{}", name_space, kSweeper);
}

// Returns whether it has gone, which it does only after its pods.
bool DeleteWithPods(Release& release, const std::string& path, Micros patience) {
  release.Delete(path + "?propagationPolicy=Foreground");
  return release.WaitUntilGone(patience, path);
}

void DeleteErrands(Release& release) {
  for (const std::string& pod : release.List(release.Path("pods"), PodsOf(kErrands), NameOf))
    release.Delete(release.Path("pods", pod));
}

std::string ManifestFor(const std::string& manifest, const Folder& folder) {
  const std::filesystem::path path = folder.path;
  if (path.filename() != ServerName(folder.server))
    throw Error("{:?} is no folder that the chart gave {}", folder.path, ServerName(folder.server));
  const std::filesystem::path top = path.parent_path().parent_path();
  return absl::StrReplaceAll(manifest, {{"@NUMBER@", std::to_string(folder.server)},
                                        {"@NODE@", folder.node},
                                        {"@TOP@", top.string()},
                                        {"@REST@", path.lexically_relative(top).string()}});
}

}  // namespace

void RunErrands(Release& release, const std::string& manifest, std::string_view verb,
                const std::vector<Folder>& folders) {
  const auto path = [&](const Folder& folder) {
    return release.Path("pods", fmt::format("ripplemap-mover-{}", folder.server));
  };
  for (const Folder& folder : folders) release.Apply(path(folder), ManifestFor(manifest, folder));
  std::vector<std::string> failures;
  release.WaitUntil(kNodePatience, [&] {
    failures.clear();
    bool ended = true;
    for (const Folder& folder : folders) {
      std::string why;
      if (const std::optional<Json> pod = release.Get(path(folder))) {
        const Json status = (*pod)["status"];
        if (status["phase"].Text() == "Succeeded") continue;
        ended &= status["phase"].Text() == "Failed";
        for (const Json& container : status["containerStatuses"].Items())
          why = container["state"]["terminated"]["message"].String();
      }
      absl::StripAsciiWhitespace(&why);
      failures.push_back(fmt::format("can't {} {} on {}: {}", verb, folder.path, folder.node,
                                     why.empty() ? "its pod did not finish" : why));
    }
    return ended;
  });
  DeleteErrands(release);
  if (!failures.empty()) throw Error("{}", fmt::join(failures, "; "));
}

std::optional<std::string> AwaitEnd(Release& release, std::string_view components) {
  std::vector<std::string> pods;
  release.WaitUntil(kNodePatience, [&] {
    pods = release.List(release.Path("pods"), PodsOf(components), NameOf);
    return pods.empty();
  });
  return pods.empty() ? std::nullopt : std::optional(pods[0]);
}

void SweepNodes(Release& release, const std::string& manifest) {
  const std::string path = SweeperPath(release.name_space());
  release.Apply(path, manifest);
  const bool swept = release.WaitUntil(kNodePatience, [&] {
    const std::optional<Json> sweeper = release.Get(path);
    if (!sweeper) throw Error("{} was deleted before it had cleaned the nodes", kSweeper);
    const Json status = (*sweeper)["status"];
    return status["observedGeneration"].Number() > 0 &&
           status["numberReady"].Number() == status["desiredNumberScheduled"].Number();
  });
  if (!swept) LogWarning("some nodes did not answer, and are not cleaned");
  release.Delete(path);
}

void EndLeftovers(Release& release, std::string_view own_hook) {
  // One whose node is silent doesn't go. It can do no more, since Helm has replaced its service account.
  for (const std::string hook : {"prepare", "keep", "roll", "clear"}) {
    if (hook != own_hook)
      DeleteWithPods(release, release.Path("jobs", "ripplemap-" + hook, "apis/batch/v1"), kJobPatience);
  }
  std::vector<std::string> name_spaces;
  if (const std::optional<Json> sweepers =
          release.Get(fmt::format("/apis/apps/v1/daemonsets?fieldSelector=metadata.name%3D{}", kSweeper))) {
    for (const Json& sweeper : (*sweepers)["items"].Items())
      name_spaces.push_back(sweeper["metadata"]["namespace"].String());
  }
  for (const std::string& name_space : name_spaces) {
    if (!DeleteWithPods(release, SweeperPath(name_space), kNodePatience))
      throw Error("the DaemonSet {}/{} has not ended: try again once it has", name_space, kSweeper);
    LogInfo("removed an earlier uninstall's sweeper", {{"namespace", name_space}});
  }
  DeleteErrands(release);
  if (const std::optional<std::string> pod = AwaitEnd(release, kErrands))
    throw Error("the pod {} has not ended: bring its node back, or delete the Node, and try again", *pod);
}

}  // namespace ripplemap::chart
