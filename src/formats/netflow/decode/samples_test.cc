// Real exporters' captures, which are kept beside the checkout and not in it.
#include <absl/time/time.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "formats/netflow/decode/capture.h"
#include "formats/netflow/decode/decoder.h"
#include "plumbing/base/file.h"

namespace ripplemap::netflow {
namespace {

void ExpectFlow(const Flow& flow, const nlohmann::json& expected) {
  EXPECT_EQ(flow.source, Address::Parse(expected["src"].get<std::string>()));
  EXPECT_EQ(flow.destination, Address::Parse(expected["dst"].get<std::string>()));
  EXPECT_EQ(flow.protocol, expected["protocol"]);
  if (flow.protocol != 1 && flow.protocol != 58) {
    EXPECT_EQ(flow.source_port, expected["src_port"]);
    EXPECT_EQ(flow.destination_port, expected["dst_port"]);
  }
  ASSERT_EQ(flow.start.has_value(), !expected["start"].is_null());
  if (!flow.start) return;
  absl::Time start;
  ASSERT_TRUE(absl::ParseTime(absl::RFC3339_full, expected["start"].get<std::string>(), &start, nullptr));
  EXPECT_LE(std::abs(*flow.start - absl::ToUnixMicros(start)), std::min(flow.unit, kMillisecond));
}

TEST(Samples, DecodeToTheirExpectedValues) {
  const std::filesystem::path folder = SOURCE_DIR "/../shared/flow-samples";
  if (!exists(folder)) GTEST_SKIP() << folder << " is absent";
  const auto samples = nlohmann::json::parse(ReadFile(folder / "expected.json"))["samples"];
  ASSERT_FALSE(samples.empty());
  for (const nlohmann::json& sample : samples) {
    SCOPED_TRACE(sample["name"]);
    Decoder decoder;
    std::vector<Flow> flows;
    for (const nlohmann::json& file : sample["files"]) {
      const auto left_out = ReadCapture(folder / file["file"], [&](const CapturedMessage& message) {
        EXPECT_STREQ(decoder.Decode(message.bytes, flows, message.session).fault, nullptr);
      });
      EXPECT_TRUE(left_out.empty());
    }
    ASSERT_EQ(flows.size(), sample["records"].size());
    for (size_t i = 0; i < flows.size(); ++i) ExpectFlow(flows[i], sample["records"][i]);
  }
}

}  // namespace
}  // namespace ripplemap::netflow
