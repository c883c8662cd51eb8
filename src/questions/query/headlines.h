// The first lines of an answer, which the command and the page both show.
#pragma once

#include <span>
#include <string>

#include "questions/query/words.h"

namespace ripplemap::query {

// They are written from the rest of the answer.
void AddHeadlines(pb::BlastRadius& answer);
void AddHeadlines(pb::Dependencies& answer);
void AddHeadlines(pb::Diff& answer);

// "a, b and 7 more". `names` may be only the first of `total`.
std::string FirstOf(std::span<const std::string> names, size_t total, size_t shown);

}  // namespace ripplemap::query
