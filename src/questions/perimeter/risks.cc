#include "questions/perimeter/risks.h"

#include <algorithm>
#include <array>

#include "plumbing/base/error.h"

namespace ripplemap::perimeter {
namespace {

// In the order of Risk::Kind.
constexpr std::array kWords = {"silent", "leaks",  "containers", "unlisted", "cluster",
                               "nodes",  "plugin", "labels",     "young",    "all"};

}  // namespace

std::string WordOf(Risk::Kind kind) { return kWords.at(kind); }

std::vector<std::string> RiskWords() { return {kWords.begin(), kWords.end()}; }

void CheckRiskWords(const std::vector<std::string>& words) {
  for (const std::string& word : words) {
    if (std::ranges::count(kWords, word) == 0)
      throw Error("{:?} is no risk to accept; choose from {}", word, fmt::join(kWords, ", "));
  }
}

bool Accepts(const std::vector<std::string>& words, Risk::Kind kind) {
  return std::ranges::count(words, WordOf(kind)) + std::ranges::count(words, kWords.back()) > 0;
}

}  // namespace ripplemap::perimeter
