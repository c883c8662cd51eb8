// Texts that are small, and would take without end to follow naively.
#include <fmt/format.h>

#include "plumbing/base/testing.h"
#include "questions/perimeter/nftables_reader.h"
#include "questions/perimeter/policy_reader.h"

namespace ripplemap::perimeter {
namespace {

std::string Times(int count, const std::string& item) {
  std::vector<std::string> items(count);
  for (int i = 0; i < count; ++i) items[i] = fmt::format(fmt::runtime(item), i);
  return fmt::format("[{}]", fmt::join(items, ", "));
}

std::string PolicyWith(int values) {
  return fmt::format(
      "metadata: {{labels: {{ripplemap-perimeter: p}}}}\nspec:\n"
      "  podSelector: &all {{matchExpressions: [{{key: a, operator: In, values: {}}}]}}\n"
      "  ingress: [{{from: [{{podSelector: *all}}], ports: {}}}]\n",
      Times(values, "v{}"), Times(values, "{{port: {}}}"));
}

TEST(HostileInput, AStrayCommaAfterAPolicyIsRefused) {
  EXPECT_THAT([] { ReadPolicies("{\"kind\": \"NetworkPolicy\"},", "p"); }, FailsWith("not policies in YAML"));
}

TEST(HostileInput, AliasesThatMultiplyAreRefused) {
  const std::string text =
      "a: &a " + Times(200, "x") + "\nb: &b " + Times(200, "*a") + "\nitems: " + Times(200, "*b");
  EXPECT_THAT([&] { ReadPolicies(text, "p"); }, FailsWith("once its aliases are expanded"));
}

TEST(HostileInput, SelectorsThatMultiplyAreRefused) {
  EXPECT_EQ(ReadPolicies(PolicyWith(10), "p").size(), 10);
  EXPECT_THAT([] { ReadPolicies(PolicyWith(1000), "p"); }, FailsWith("too many combinations"));
}

TEST(HostileInput, NestedJumpsAreFollowed) {
  std::string text =
      "table inet ripplemap_p {\nchain input {\ntype filter hook input priority 0\njump c0\n}\n";
  constexpr int kDepth = 14;
  for (int depth = 0; depth < kDepth; ++depth) {
    text += fmt::format("chain c{} {{\n{}\n}}\n", depth,
                        fmt::join(std::vector(10, fmt::format("jump c{}", depth + 1)), "\n"));
  }
  text += fmt::format("chain c{} {{\nip saddr 128.0.0.0/1 drop\n}}\n}}\n", kDepth);
  const Address server = Address::FromV4(1);
  const auto passed =
      ReadNftables(text, "p").at(0).Passed({}, {.to = {server, 80}}, AddressSet::FamilyOf(server)).Ranges();
  ASSERT_EQ(passed.size(), 1);
  EXPECT_EQ(passed[0].ToString(), "0.0.0.0/1");
}

}  // namespace
}  // namespace ripplemap::perimeter
