// The engine in a closed loop, while instances are replaced.
#include "mesh/generate/generate.h"
#include "tests/engine/closed_loop.h"

namespace ripplemesh {
namespace {

size_t CallsProved(double replaced_a_minute) {
  constexpr double kSeconds = 8 * kMinute;
  const Mesh mesh = ParseMesh(
      FormatMesh(GenerateMesh({.services = 40,
                               .hosts = 30,
                               .rate = 6000,
                               .churn = {.within_s = kSeconds, .replaced_a_minute = replaced_a_minute}})));
  EngineMethod engine(MeshSource(mesh), {});
  return MapTruthfully(mesh, engine, kSeconds, {.threads = 2}).Edges("calls").size();
}

// Over half of the instances are replaced, so evidence that ended with its instance would show.
TEST(MovesTest, EvidenceOutlivesInstances) {
  const size_t at_rest = CallsProved(0);
  ASSERT_GT(at_rest, 50U);
  EXPECT_GE(CallsProved(0.1) * 100, at_rest * 93);
}

}  // namespace
}  // namespace ripplemesh
