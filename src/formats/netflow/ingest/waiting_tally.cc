#include "formats/netflow/ingest/waiting_tally.h"

#include <cstring>
#include <tuple>

#include "plumbing/base/durable_file.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kSecondCopyAt = 4096;                           // in another block of the disk
constexpr size_t kFirstFrameLength = 40 + sizeof(WaitingTally);  // RMX1

std::string OneCopy(const WaitingTally& tally) { return Framed(tally.bytes()); }

}  // namespace

std::optional<WaitingTally> WaitingTally::Load(const std::filesystem::path& file) {
  const std::string content = ReadIfPresent(file).value_or("");
  for (size_t at = 0; at < content.size(); at += kSecondCopyAt) {
    for (const size_t length : {OneCopy({}).size(), kFirstFrameLength}) {
      const auto copy = Unframed(std::string_view(content).substr(at, length));
      if (auto tally = FromBytes(copy.value_or(""))) return tally;
    }
  }
  return std::nullopt;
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

std::string WaitingTally::Encode() const {
  std::string content = OneCopy(*this);
  content.resize(kSecondCopyAt);
  return content + OneCopy(*this);
}

}  // namespace ripplemap::netflow
