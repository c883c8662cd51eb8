#include "formats/catalog_file/text.h"

#include <gtest/gtest.h>

#include "plumbing/base/error.h"

namespace ripplemap::catalog_file {
namespace {

using namespace std::string_view_literals;

TEST(DecodeText, ReadsUtf16InBothOrdersWithSurrogatePairs) {
  EXPECT_EQ(DecodeText("\xFF\xFE\xE9\x00\x3D\xD8\x00\xDE"sv), "é😀");
  EXPECT_EQ(DecodeText("\xFE\xFF\x00\xE9\xD8\x3D\xDE\x00"sv), "é😀");
}

TEST(DecodeText, RefusesUtf16ThatIsCutOrHasHalfAPair) {
  for (const std::string_view bytes :
       {"\xFF\xFE\xE9"sv, "\xFF\xFE\x3D\xD8"sv, "\xFF\xFE\x3D\xD8\xE9\x00"sv, "\xFF\xFE\x00\xDE\x00\xDE"sv})
    EXPECT_THROW(DecodeText(bytes), Error);
}

TEST(DecodeText, ReadsTheWesternCodePagesOwnCharacters) {
  EXPECT_EQ(DecodeText("\x80 \x9F \xFF"), "€ Ÿ ÿ");
  EXPECT_THROW(DecodeText("\x81"), Error);
}

}  // namespace
}  // namespace ripplemap::catalog_file
