#include "plumbing/yaml/documents.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

// Of a long list that passes the limit early, and ends with a bad escape.
std::string Refusal(std::string text) try {
  for (int item = 0; item < 1000; ++item) text += "0,";
  YamlReader().Read(text + R"("\q"])", {.values = 10, .bytes = 100});
  return "";
} catch (const YAML::Exception& error) {
  return error.msg;
}

TEST(YamlReader, StopsReadingAtItsLimit) {
  EXPECT_THAT(Refusal("a: ["), testing::HasSubstr("over 10 values"));
}

TEST(YamlReader, RefusesAListThatBeginsALineBeforeItIsScanned) {
  EXPECT_THAT(Refusal("["), testing::HasSubstr("over 10 values"));
}

}  // namespace
}  // namespace ripplemap
