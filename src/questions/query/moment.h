// Finding a version of the map by a time.
#pragma once

#include <string>

#include "questions/source/control.h"

namespace ripplemap::query {

// The version that a Moment names: for a time, the newest that had been published by then. Returns 0 if there
// was none yet. Throws Error if `text` is no Moment.
uint32_t VersionAt(Control& control, const std::string& text, Micros now);
// The same, but it throws NotFound in place of returning 0.
uint32_t PublishedVersionAt(Control& control, const std::string& text, Micros now);
// That again, but it also throws NotFound if a restore has gone back to before that time.
uint32_t ExactVersionAt(Control& control, const std::string& text, Micros now);

// Such as "2027-01-08 14:05:00 UTC".
std::string TimeText(const google::protobuf::Timestamp& time);

}  // namespace ripplemap::query
