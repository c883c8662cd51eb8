#include "formats/mapfile/json_writer.h"

#include <google/protobuf/text_format.h>
#include <google/protobuf/util/json_util.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "proto/answers.pb.h"
#include "proto/controller.pb.h"

namespace ripplemap {
namespace {

template <typename Message>
void ExpectTheLibrarysJson(const std::string& text) {
  Message message;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = options.always_print_primitive_fields = true;
  std::string expected;
  ASSERT_TRUE(google::protobuf::util::MessageToJsonString(message, &expected, options).ok());
  EXPECT_EQ(nlohmann::json::parse(ToJson(message)), nlohmann::json::parse(expected));
}

TEST(JsonWriter, SaysWhatTheLibrarysPrinterSays) {
  ExpectTheLibrarysJson<pb::Map>("");
  ExpectTheLibrarysJson<pb::Map>(R"(
      version: 4000000000 false_rate: 1e-5 published { seconds: 1800000000 nanos: 5000 }
      edges { from: "a\"\\\n\001," to: "</script>é" statistic: 0.1 threshold: inf lag_ms: nan stale: true }
      edges { statistic: -inf calls_per_request: 1e300 }
      requests_per_s { key: "a," value: 2 } requests_per_s { key: "" value: 0 }
      catalog { services { name: "a" hosts: ["", "h"] labels { key: "k" value: "v" } } })");
  ExpectTheLibrarysJson<pb::BlastRadius>("affected { share: 0 } affected {}");
  ExpectTheLibrarysJson<pb::TestRecord>("parts { bet: MOVED } parts {}");
  ExpectTheLibrarysJson<pb::Settings>("revision: 18446744073709551615");
}

}  // namespace
}  // namespace ripplemap
