#include "plumbing/config/config.h"

#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "plumbing/config/yaml.h"

namespace ripplemap {
namespace {

constexpr const char* kAgent = R"(name: no
site: "010"
data_dir: ../spool
tls: {authority: ca.pem, certificate: cert.pem, key: /keys/key.pem}
collectors:
  - {name: c1, address: "[fd00::1]:7420"}
agent:
)";

class Config : public testing::Test {
 protected:
  pb::Config Load(const std::string& text) const {
    WriteFile(folder_.path() / "node.yaml", text);
    return LoadConfig(folder_.path() / "node.yaml");
  }
  TemporaryFolder folder_;
};

TEST_F(Config, KeepsTextAndResolvesPathsAgainstTheFile) {
  const pb::Config config = Load(kAgent);
  EXPECT_TRUE(config.has_agent());
  EXPECT_EQ(config.name(), "no");
  EXPECT_EQ(config.site(), "010");
  EXPECT_EQ(config.tls().authority(), std::filesystem::canonical(folder_.path()) / "ca.pem");
  EXPECT_EQ(config.tls().key(), "/keys/key.pem");
}

TEST_F(Config, ReadsItsOwnOutputWithAnyName) {
  for (const char* name : {"null", "~", "a: b", "#1", " x ", "köln"}) {
    pb::Config config = Load(kAgent);
    config.set_name(name);
    EXPECT_EQ(Load(ToYaml(config)).DebugString(), config.DebugString());
  }
}

TEST_F(Config, ReadsJsonAsWindowsSavesIt) {
  const pb::Config config = Load(
      "\xEF\xBB\xBF{\r\n\t\"client\": {},\r\n\t\"controllers\": [{\"name\": \"c\", \"address\": "
      "\"a:1\"}],\r\n"
      "\t\"tls\": {\"authority\": \"a\", \"certificate\": \"c\", \"key\": \"k\"}\r\n}\r\n");
  EXPECT_EQ(config.controllers(0).address(), "a:1");
}

TEST_F(Config, ErrorsNameTheFileTheFieldAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"sight: x", "node.yaml:8: sight: unknown field"},
      {"site: x", "node.yaml:8: site: given twice"},
      {"client: {}", "node.yaml:8: client: can't be given together with agent"},
      {"listen: [a]", "node.yaml:8: listen: expected a single value"},
      {"detectors: x", "node.yaml:8: detectors: expected a list"},
      {"detectors: [{port: 1}]", "node.yaml:8: detectors[0].port: unknown field"},
      {"detectors: [{name: d, address: d}]", "node.yaml: detectors[0].address: expected ADDRESS:PORT"},
      {"log_level: loud", "node.yaml: log_level: expected debug"},
      {"listen: [", "not valid YAML or JSON"},
      {"---\nname: b", "only one document"},
  };
  for (const auto& one : cases) EXPECT_THAT([&] { Load(kAgent + one.first); }, FailsWith(one.second));
  EXPECT_THAT([&] { Load(""); }, FailsWith("node.yaml: no role"));
}

}  // namespace
}  // namespace ripplemap
