#include "formats/netflow/ingest/waiting_tally.h"

#include <cstring>

#include "plumbing/base/durable_file.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kSecondCopyAt = 4096;                           // in another block of the disk
constexpr size_t kFirstFrameLength = 40 + sizeof(WaitingTally);  // RMX1

std::string OneCopy(const WaitingTally& tally) {
  return Framed({reinterpret_cast<const char*>(&tally), sizeof tally});
}

}  // namespace

std::optional<WaitingTally> WaitingTally::Load(const std::filesystem::path& file) {
  WaitingTally tally;
  const std::string content = ReadIfPresent(file).value_or("");
  for (size_t at = 0; at < content.size(); at += kSecondCopyAt) {
    for (const size_t length : {OneCopy(tally).size(), kFirstFrameLength}) {
      const auto copy = Unframed(std::string_view(content).substr(at, length));
      if (!copy || copy->size() != sizeof tally) continue;
      std::memcpy(&tally, copy->data(), sizeof tally);
      return tally;
    }
  }
  return std::nullopt;
}

std::string WaitingTally::Encode() const {
  std::string content = OneCopy(*this);
  content.resize(kSecondCopyAt);
  return content + OneCopy(*this);
}

}  // namespace ripplemap::netflow
