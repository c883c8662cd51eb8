// The web page's files, which are built into the program.
#pragma once

#include <string_view>
#include <vector>

namespace ripplemap::web {

struct Asset {
  std::string_view path;
  std::string_view type;
  std::string_view content;
};

std::vector<Asset> Assets();

}  // namespace ripplemap::web
