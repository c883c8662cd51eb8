// Accounts for the time of a followed process's requests, as engine/depends/own_waits.h describes.
#pragma once

#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// `process` is the first service of its owner. It takes a pass over the owner's messages, so it is only for
// calls that may pass for ignored.
pb::OwnWaits CountOwnWaits(const HostSpan& span, ServiceId process, ServiceId callee);

}  // namespace ripplemap
