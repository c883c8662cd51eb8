// Logs and sums as the cluster carries them, from an agent's batch to the shards.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "engine/pulse/slots.h"

namespace ripplemap {

std::string Pack(const PulseLog& log);
// A slot's sums are rounded to 8 significant bits. A higher one never comes out lower.
std::string Pack(const SlotSums& sums);
// Sets `untimed_calls` in packed sums.
void NoteUntimedCalls(std::string& packed);

// Empty if the bytes are malformed, or were packed by a release that gives them another meaning.
std::optional<PulseLog> UnpackLog(std::string_view bytes);
std::optional<SlotSums> UnpackSums(std::string_view bytes);

// Those of others can't be unpacked.
bool AreSumsOfThisRelease(std::string_view bytes);

}  // namespace ripplemap
