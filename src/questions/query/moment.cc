#include "questions/query/moment.h"

#include <absl/time/time.h>
#include <google/protobuf/util/time_util.h>

#include "plumbing/base/moment.h"

namespace ripplemap::query {

namespace {

struct Neighbours {
  uint32_t at = 0;
  uint32_t after_gap = 0;  // the next, if numbers are missing in between
};

Neighbours FindVersion(Control& control, const std::string& text, Micros now) {
  const Moment moment = Moment::Parse(text, now);
  if (!moment.time) return {.at = moment.version};
  // Numbers have gaps, so each probe asks for the highest below some number.
  uint32_t found = 0;
  uint32_t none_up_to = 0;  // of the numbers above `found`
  uint32_t too_new = kNewestVersion;
  uint32_t expired_before = 0;
  bool is_kept_for_a_rule = false;
  do {
    const uint32_t before = too_new == kNewestVersion ? too_new : none_up_to + (too_new - none_up_to) / 2 + 1;
    const pb::VersionList list = control.ListVersions(before, 1);
    expired_before = list.expired_before();
    const pb::VersionSummary summary = list.versions().empty() ? pb::VersionSummary() : list.versions(0);
    if (summary.version() != 0 && !summary.has_published())
      throw Error("version {} doesn't say when it was published, so give a version's number",
                  summary.version());
    if (google::protobuf::util::TimeUtil::TimestampToMicroseconds(summary.published()) > *moment.time) {
      too_new = summary.version();
    } else {
      found = summary.version();
      is_kept_for_a_rule =
          summary.has_replaced() &&
          google::protobuf::util::TimeUtil::TimestampToMicroseconds(summary.replaced()) > *moment.time;
      none_up_to = before - 1;
    }
  } while (too_new != kNewestVersion && none_up_to + 1 < too_new);
  if (found < expired_before && !is_kept_for_a_rule)
    throw NotFound("the version of {:?} has expired; the oldest that is kept is {}", text, expired_before);
  return {.at = found, .after_gap = too_new > found + 1 && !is_kept_for_a_rule ? too_new : 0};
}

uint32_t RequirePublished(uint32_t version, const std::string& text) {
  if (version == 0) throw NotFound("the first version is later than {:?}", text);
  return version;
}

}  // namespace

uint32_t VersionAt(Control& control, const std::string& text, Micros now) {
  return FindVersion(control, text, now).at;
}

uint32_t PublishedVersionAt(Control& control, const std::string& text, Micros now) {
  return RequirePublished(VersionAt(control, text, now), text);
}

// Lost versions leave a gap in the numbers. A restored one says until when the map before the gap held.
uint32_t ExactVersionAt(Control& control, const std::string& text, Micros now) {
  const Neighbours found = FindVersion(control, text, now);
  if (found.at != 0 && found.after_gap != 0) {
    const auto next = control.GetMap(found.after_gap);
    const Micros saved = google::protobuf::util::TimeUtil::TimestampToMicroseconds(next->unread_since());
    if (saved < Moment::Parse(text, now).time)
      throw NotFound("the map of {:?} may be among the versions that were lost", text);
  }
  return RequirePublished(found.at, text);
}

std::string TimeText(const google::protobuf::Timestamp& time) {
  return absl::FormatTime("%F %T UTC", absl::FromUnixSeconds(time.seconds()), absl::UTCTimeZone());
}

}  // namespace ripplemap::query
