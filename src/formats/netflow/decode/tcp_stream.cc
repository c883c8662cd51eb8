#include "formats/netflow/decode/tcp_stream.h"

#include "formats/netflow/decode/decoder.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kHeaderLength = 16;

bool StartsLikeIpfix(std::string_view payload) {
  Cursor bytes(payload);
  Cursor header(bytes.Take(kHeaderLength));
  if (header.Read<uint16_t>() != kIpfix) return false;
  bytes.Read<uint16_t>();  // the first set's ID, if the segment has it
  const size_t set_length = bytes.Read<uint16_t>();
  return kHeaderLength + set_length <= header.Read<uint16_t>();
}

}  // namespace

void TcpStream::Add(uint32_t sequence, std::string_view payload,
                    const std::function<void(std::string_view)>& visit) {
  if (payload.empty()) return;
  if (!origin_ && StartsLikeIpfix(payload)) origin_ = sequence;
  const int64_t place = origin_ ? next_ + static_cast<int32_t>(sequence - *origin_ - next_) : -1;
  if (place < 0) {
    skipped_ = true;
    return;
  }
  if (std::string& known = early_[place]; known.size() < payload.size()) known = payload;
  while (!early_.empty() && early_.begin()->first <= next_) {
    const auto segment = early_.extract(early_.begin());
    Cursor fresh(segment.mapped());
    fresh.Take(next_ - segment.key());
    partial_.append(fresh.rest());
    next_ += std::ssize(fresh.rest());
  }
  Cursor stream(partial_);
  for (std::optional<size_t> length;
       (length = MessageLength(stream.rest())) && *length <= stream.rest().size();)
    visit(stream.Take(*length));
  partial_.erase(0, partial_.size() - stream.rest().size());
}

}  // namespace ripplemap::netflow
