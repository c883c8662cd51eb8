// Columns of 32-bit numbers for the bulk of a batch, where speed matters more than the last bit. Each block
// of 16 values is stored as its minimum and the distances from it, in the width of the largest distance.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace ripplemap {

inline constexpr size_t kPackedBlock = 16;

class PackedWriter {
 public:
  void Put(uint32_t value) {
    block_[used_++] = value;
    if (used_ == kPackedBlock) WriteBlock();
  }
  std::string Finish() &&;

 private:
  void WriteBlock();

  std::array<uint32_t, kPackedBlock> block_{};
  size_t used_ = 0;
  std::string bytes_;
};

// The column's length is not stored. Throws Error on reading past the last block. The bytes must outlive it.
class PackedReader {
 public:
  PackedReader() = default;
  explicit PackedReader(std::string_view bytes) : rest_(bytes) {}

  uint32_t Get() {
    if (used_ == kPackedBlock) ReadBlock();
    return block_[used_++];
  }

 private:
  void ReadBlock();

  std::array<uint32_t, kPackedBlock> block_{};
  size_t used_ = kPackedBlock;
  std::string_view rest_;
};

}  // namespace ripplemap
