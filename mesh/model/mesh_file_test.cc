#include "mesh/model/mesh_file.h"

#include <gmock/gmock.h>

#include "mesh/model/field.h"
#include "plumbing/base/testing.h"

namespace ripplemesh {
namespace {

using ripplemap::FailsWith;

constexpr std::string_view kEveryField = R"({
  "format": 1, "name": "all", "local_round_trip_ms": 0.3, "sites": ["east", "west"],
  "links": [{"between": ["east", "west"], "round_trip_ms": 12}],
  "hosts": [
    {"name": "h1", "site": "east",
     "clock": {"offset_ms": -2, "drift_ppm": 40, "steps": [{"at_s": 5, "by_ms": -7}]}},
    {"name": "h2", "site": "west", "timestamp_resolution_us": 1000, "sensor": "requests"}],
  "signals": [{"name": "rush", "kind": "bursts", "mean_on_s": 0.5, "mean_off_s": 3, "gain": 4},
              {"name": "tide", "kind": "sine", "period_s": 60, "depth": 0.5}],
  "services": [
    {"name": "a", "port": 80, "hosts": ["h1"], "prefer_local_site": false, "workers": 3,
     "process": "app", "multiplex": true, "handshake_turns": 2, "labels": {"team": "pay"}, "endpoints": {
      "x": [{"work": {"median_ms": 0.5, "sigma": 0.4}}, {"batch_ms": 10}, {"reply": true},
            {"calls": [{"to": "b/y", "probability": 0.3, "count": 2, "wait": false, "reuse": 0.5,
                        "from_s": 10, "until_s": 20}]}],
      "idle": []}},
    {"name": "b", "port": 80, "hosts": ["h2"], "endpoints": {"y": [{"calls": [{"to": "a/idle"}]}]}}],
  "clients": [
    {"name": "web", "hosts": ["h1", "h2"], "rate": 200, "signal": "tide", "steps": []},
    {"name": "cron", "hosts": ["h1"], "arrivals": "periodic", "rate": 2, "phase_ms": 7, "process": "app",
     "steps": []},
    {"name": "loop", "hosts": ["h1"], "arrivals": "closed", "users": 4,
     "steps": [{"calls": [{"to": "a/x"}]}]}]
})";

TEST(MeshFile, WritesBackEveryField) {
  EXPECT_EQ(ParseJson(FormatMesh(ParseMesh(kEveryField))), ParseJson(kEveryField));
}

TEST(MeshFile, ResolvesNamesToPositions) {
  const Mesh mesh = ParseMesh(kEveryField);
  const Call& call = std::get<CallsStep>(mesh.services[1].endpoints[0].steps[0]).calls[0];
  EXPECT_EQ(call.service, 0);
  EXPECT_EQ(call.endpoint, 1);
  EXPECT_EQ(mesh.hosts[1].site, 1);
  EXPECT_EQ(mesh.clients[0].signal, 1);
}

TEST(MeshFile, ReadsAFileWithAByteOrderMark) {
  EXPECT_EQ(ParseMesh("\xEF\xBB\xBF" + std::string(kEveryField) + "\r\n").name, "all");
}

TEST(MeshFile, NamesTheFile) {
  EXPECT_THAT([] { LoadMesh(SOURCE_DIR "/CMakeLists.txt"); },
              FailsWith("CMakeLists.txt: not JSON: parse error at line 1"));
  EXPECT_THAT([] { LoadMesh("absent.json"); }, FailsWith("absent.json"));
}

TEST(MeshFile, NamesTheFieldAndTheCause) {
  struct Case {
    std::string_view before, after, error;
  };
  const Case cases[] = {
      {R"("format": 1)", R"("format": 2)", "format: only format 1 is known"},
      {R"("workers")", R"("wrkers")", R"(services["a"].wrkers: unknown field)"},
      {R"("workers": 3)", R"("workers": 2.5)", "workers: must be a whole number"},
      {R"("workers": 3)", R"("workers": "3")", "workers: must be a number (found: string)"},
      {R"("workers": 3)", R"("workers": 3, "workers": 4)", "workers: appears twice"},
      {R"("probability": 0.3)", R"("probability": 3)", "x[3].calls[0].probability: must be at most 1"},
      {R"("hosts": ["h2"])", R"("hosts": ["h1"])", R"(["b"].port: 80 on "h1" is already used by "a")"},
      {R"("hosts": ["h2"])", R"("hosts": ["h9"])", R"(hosts[0]: there is no host "h9")"},
      {R"("hosts": ["h2"])", R"("hosts": [])", "hosts: needs at least one host"},
      {R"("hosts": ["h2"])", R"("hosts": ["h2", "h2"])", R"("h2" is listed twice)"},
      {R"("name": "b")", R"("name": "a")", R"(there is already a service "a")"},
      {"a/idle", "a/x", "endpoints form a cycle: a/x -> b/y -> a/x"},
      {"a/idle", "a/z", R"(to: "a" has no endpoint "z")"},
      {"a/idle", "a", "is not service/endpoint"},
      {R"({"batch_ms": 10})", R"({"batch_ms": 10, "reply": true})", "x[1]: needs exactly one of"},
      {R"("until_s": 20)", R"("until_s": 10)", "until_s: must be later than from_s"},
      {R"("users": 4)", R"("users": 4, "rate": 1)", "rate: a closed client has users"},
      {R"({"to": "a/x"})", R"({"to": "a/x", "wait": false})", "a closed client's steps must take time"},
      {R"("rate": 200, )", "", R"(clients["web"].rate: is missing)"},
      {R"("requests")", R"("packets")", R"(hosts["h2"].sensor: must be "connections", "requests" or)"},
      {R"("depth": 0.5)", R"("gain": 2)", R"(signals["tide"].gain: unknown field)"},
  };
  for (const Case& bad : cases) {
    std::string text(kEveryField);
    text.replace(text.find(bad.before), bad.before.size(), bad.after);
    EXPECT_THAT([&] { ParseMesh(text); }, FailsWith(std::string(bad.error)));
  }
}

TEST(MeshFile, ShippedMeshesAreValid) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SOURCE_DIR "/meshes")) {
    if (entry.path().extension() != ".json") continue;
    EXPECT_FALSE(LoadMesh(entry.path()).services.empty()) << entry.path();
  }
}

}  // namespace
}  // namespace ripplemesh
