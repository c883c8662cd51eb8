#include "formats/netflow/ingest/waiting_tally.h"

#include <cstring>
#include <tuple>

#include "formats/netflow/ingest/twin_frames.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kFirstFrameLength = 40 + sizeof(WaitingTally);  // RMX1

}  // namespace

std::optional<WaitingTally> WaitingTally::Load(const std::filesystem::path& file) {
  const std::string content = ReadIfPresent(file).value_or("");
  std::optional<std::string_view> copy = EitherCopy(content);
  for (size_t at = 0; !copy && at < content.size(); at += kBlockBytes)
    copy = Unframed(std::string_view(content).substr(at, kFirstFrameLength));
  return FromBytes(copy.value_or(""));
}

std::optional<WaitingTally> WaitingTally::FromBytes(std::string_view bytes) {
  WaitingTally tally;
  if (bytes.size() != sizeof tally) return std::nullopt;
  std::memcpy(&tally, bytes.data(), sizeof tally);
  return tally;
}

std::optional<WaitingTally> WaitingTally::Later(std::optional<WaitingTally> a,
                                                std::optional<WaitingTally> b) {
  if (!a || !b) return a ? a : b;
  return std::tie(a->end, a->first, a->synced) < std::tie(b->end, b->first, b->synced) ? b : a;
}

std::string WaitingTally::Encode() const { return FramedTwice(bytes()); }

}  // namespace ripplemap::netflow
