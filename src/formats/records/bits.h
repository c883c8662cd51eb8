// Streams of bits, least significant first.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "plumbing/base/address.h"
#include "plumbing/base/error.h"

namespace ripplemap {

static_assert(std::endian::native == std::endian::little);

// Numbers 0, -1, 1, -2 and so on as 0, 1, 2, 3.
constexpr unsigned Zigzag(int distance) { return (2 * distance) ^ -static_cast<int>(distance < 0); }
constexpr int Unzigzag(unsigned code) { return static_cast<int>(code / 2 ^ -(code % 2)); }

class BitWriter {
 public:
  // Writes into room that is already there, with no branch, and is small enough to live in registers.
  class Pen {
   public:
    // `value` must fit in `width` bits, of which there may be 0 to 64.
    void Put(uint64_t value, unsigned width) {
      word_ |= value << used_;
      *at_ = word_;
      const uint64_t overflow = value >> 1 >> (63 - used_);
      const uint64_t full = (used_ + width) / 64;
      word_ = overflow | (word_ & (full - 1));
      at_ += full;
      used_ = (used_ + width) % 64;
    }

   private:
    friend BitWriter;
    Pen(uint64_t* at, unsigned used) : at_(at), word_(*at & ((uint64_t{1} << used) - 1)), used_(used) {}

    uint64_t* at_;
    uint64_t word_;
    unsigned used_;
  };

  // Calls `write` with a Pen, which may put at most `most_bits`.
  template <typename Write>
  void PutMany(size_t most_bits, Write write) {
    words_.resize(std::max(words_.size(), (size_ + most_bits) / 64 + 1));
    Pen pen(&words_[size_ / 64], size_ % 64);
    write(pen);
    *pen.at_ = pen.word_;
    size_ = 64 * (pen.at_ - words_.data()) + pen.used_;
  }

  void Put(uint64_t value, unsigned width) {
    PutMany(width, [&](Pen& pen) { pen.Put(value, width); });
  }

  // Any number, as its width in 7 bits and then its bits.
  void PutNumber(uint64_t value) {
    Put(std::bit_width(value), 7);
    Put(value, std::bit_width(value));
  }

  // At most 255 bytes.
  void PutText(std::string_view text) {
    Put(text.size(), 8);
    for (const char letter : text) Put(static_cast<uint8_t>(letter), 8);
  }

  void PutAddress(const Address& address) {
    for (const uint64_t half : std::bit_cast<std::array<uint64_t, 2>>(address)) Put(half, 64);
  }

  // In bits.
  size_t size() const { return size_; }
  // Takes back all but the first `size` bits. Something must be put before Finish.
  void Rewind(size_t size) { size_ = size; }

  // Pads to a whole byte.
  std::string Finish() && { return {reinterpret_cast<const char*>(words_.data()), (size_ + 7) / 8}; }

 private:
  std::vector<uint64_t> words_;
  size_t size_ = 0;
};

// Throws Error on reading past the end.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  uint64_t Get(unsigned width) {
    if (width > kPeekBits) [[unlikely]]
      return GetWide(width);
    return GetNarrow(width);
  }

  uint64_t GetNumber() { return Get(Get(7)); }

  std::string GetText() {
    std::string text(Get(8), '\0');
    for (char& letter : text) letter = static_cast<char>(Get(8));
    return text;
  }

  Address GetAddress() { return std::bit_cast<Address>(std::array{Get(64), Get(64)}); }

  // Counts the zeros before the next one bit, and reads past that bit.
  unsigned GetUnary() {
    const unsigned zeros = std::countr_zero(Peek());
    if (zeros >= kPeekBits) throw Error("a batch has a code that is too long");
    Skip(zeros + 1);
    return zeros;
  }

  // In bits.
  size_t position() const { return position_; }

  // What follows the byte being read.
  std::string_view Rest() const { return bytes_.substr((position_ + 7) / 8); }

 private:
  static constexpr unsigned kPeekBits = 56;

  uint64_t Peek() const {
    const size_t at = position_ / 8;
    uint64_t word = 0;
    if (at + sizeof word <= bytes_.size()) {
      std::memcpy(&word, bytes_.data() + at, sizeof word);
    } else {
      std::ranges::copy(bytes_.substr(at), reinterpret_cast<char*>(&word));
    }
    return word >> (position_ % 8);
  }

  void Skip(unsigned width) {
    if (position_ + width > 8 * bytes_.size()) throw Error("a batch ends in the middle of a value");
    position_ += width;
  }

  uint64_t GetNarrow(unsigned width) {
    const uint64_t value = Peek() & ((uint64_t{1} << width) - 1);
    Skip(width);
    return value;
  }

  uint64_t GetWide(unsigned width) {
    if (width > 64) throw Error("a batch has a number of {} bits", width);
    const uint64_t low = GetNarrow(32);
    return low | GetNarrow(width - 32) << 32;
  }

  std::string_view bytes_;
  size_t position_ = 0;
};

// Removes the first `size` bytes from `rest` and returns them. Throws Error if there are fewer.
inline std::string_view TakeBytes(std::string_view& rest, uint64_t size) {
  if (size > rest.size()) throw Error("a part of a batch overruns it");
  const std::string_view taken = rest.substr(0, size);
  rest.remove_prefix(size);
  return taken;
}

}  // namespace ripplemap
