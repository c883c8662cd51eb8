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

TEST(YamlDocuments, AreReadWholeAtAnyLength) {
  for (const size_t length : {1, 2, 3, 1023, 1024, 1025, 5000})
    EXPECT_EQ(LoadYamlDocuments(std::string(length, 'a')).at(0).Scalar().size(), length);
}

}  // namespace
}  // namespace ripplemap
