#include "formats/records/packed.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>
#include <utility>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

// A block's first byte is its width + 33 × the number of bytes in its minimum.
constexpr unsigned kWidths = 33;
constexpr size_t kLongestBlock = 1 + sizeof(uint32_t) * (1 + kPackedBlock);
// Values are moved as whole words, which may reach past the block's end.
using BlockBytes = std::array<char, kLongestBlock + sizeof(uint64_t)>;

uint64_t LoadWord(const char* at) {
  uint64_t word;
  std::memcpy(&word, at, sizeof word);
  return word;
}

constexpr uint64_t Mask(unsigned width) { return (uint64_t{1} << width) - 1; }

// With the width known, every shift and offset is a constant.
template <unsigned kWidth>
void Unpack(const char* from, uint32_t least, uint32_t* values) {
#pragma GCC unroll 16
  for (unsigned i = 0; i < kPackedBlock; ++i) {
    values[i] = least + (LoadWord(from + i * kWidth / 8) >> i * kWidth % 8 & Mask(kWidth));
  }
}

template <unsigned... kEachWidth>
constexpr auto Unpackers(std::integer_sequence<unsigned, kEachWidth...>) {
  return std::array{&Unpack<kEachWidth>...};
}

constexpr auto kUnpackers = Unpackers(std::make_integer_sequence<unsigned, kWidths>());

}  // namespace

void PackedWriter::WriteBlock() {
  const std::span<const uint32_t> values(block_.data(), std::exchange(used_, 0));
  uint32_t least = values[0];
  uint32_t most = least;
  for (const uint32_t value : values) {
    least = std::min(least, value);
    most = std::max(most, value);
  }
  const unsigned width = std::bit_width(most - least);
  if (width == static_cast<unsigned>(std::bit_width(most))) least = 0;
  const unsigned least_bytes = (std::bit_width(least) + 7) / 8;

  BlockBytes block;
  block[0] = static_cast<char>(width + kWidths * least_bytes);
  std::memcpy(&block[1], &least, sizeof least);
  char* at = &block[1 + least_bytes];
  uint64_t word = 0;
  unsigned bits = 0;
  for (const uint32_t value : values) {
    word |= uint64_t{value - least} << bits;
    std::memcpy(at, &word, sizeof word);
    bits += width;
    at += bits / 8;
    word >>= bits / 8 * 8;
    bits %= 8;
  }
  bytes_.append(block.data(), at + (bits != 0));
}

std::string PackedWriter::Finish() && {
  if (used_ != 0) WriteBlock();
  return std::move(bytes_);
}

void PackedReader::ReadBlock() {
  if (rest_.empty()) throw Error("a batch has a column that is too short");
  BlockBytes padded;
  const char* block = rest_.data();
  if (rest_.size() < padded.size()) {
    padded.fill(0);
    rest_.copy(padded.data(), rest_.size());
    block = padded.data();
  }
  const unsigned width = static_cast<uint8_t>(block[0]) % kWidths;
  const unsigned least_bytes = static_cast<uint8_t>(block[0]) / kWidths;
  if (least_bytes > sizeof(uint32_t)) throw Error("a batch has a value of impossible width");
  kUnpackers[width](block + 1 + least_bytes, LoadWord(block + 1) & Mask(8 * least_bytes), block_.data());
  rest_.remove_prefix(std::min(rest_.size(), 1 + least_bytes + width * kPackedBlock / 8));
  used_ = 0;
}

}  // namespace ripplemap
