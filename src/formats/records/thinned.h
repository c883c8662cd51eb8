// Most of a batch's bytes are the times and names of messages, which only tests read, and only for minutes.
// So a collector later keeps a thinned batch in its place.
//
// That is a batch like any other, under the same name. It has all the connections, owners, counts and reply
// trials, and the coin of every other trial, but their starts are rounded down to the millisecond. Otherwise
// it gives the same lines of a query, and the same sums, and tells of the same callers. It must never be
// tested. 0.5.0's collectors store and sum it, but no program of that release can list its connections.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "formats/records/batch.h"
#include "plumbing/base/error.h"

namespace ripplemap {

// Nothing if the batch has nothing to lose, or is from 0.4.0 or earlier. Throws Error if it can't be decoded.
std::optional<std::string> ThinBatch(std::string_view bytes);
bool IsThinned(const Batch& batch);

// Some records were wanted for a test, but have been thinned.
class MessagesExpired : public Error {
 public:
  using Error::Error;
};

}  // namespace ripplemap
