#include "formats/netflow/ingest/waiting_tally.h"

#include <cstring>

#include "formats/netflow/ingest/checked_file.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kSecondCopyAt = 4096;  // in another block of the disk

std::string OneCopy(const WaitingTally& tally) {
  return WithChecksum({reinterpret_cast<const char*>(&tally), sizeof tally});
}

}  // namespace

std::optional<WaitingTally> WaitingTally::Load(const std::filesystem::path& file) {
  WaitingTally tally;
  const size_t length = OneCopy(tally).size();
  const std::string content = ReadIfPresent(file).value_or("");
  for (size_t at = 0; at + length <= content.size(); at += kSecondCopyAt) {
    if (const auto copy = CheckedContent(std::string_view(content).substr(at, length))) {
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
