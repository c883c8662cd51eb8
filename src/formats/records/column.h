#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "formats/records/bits.h"

namespace ripplemap {

using Column = std::vector<uint64_t>;

// Each value less the one before it, and the inverse. Both wrap.
Column Differences(Column column);
Column Sums(Column column);

// Writes columns of numbers, each in the shorter of two codes: a fixed width above the column's minimum, or
// an adaptive code that follows the size of the values before. A column's length is not written.
class ColumnWriter {
 public:
  void Put(const Column& column);
  // The values that are read back are these times `unit`. 0.5.0 refuses such a column.
  void PutInUnits(const Column& column, uint64_t unit);
  // Takes over the columns that lie between two positions of a reader of `bytes`.
  void Copy(std::string_view bytes, size_t from, size_t to);
  std::string Finish() && { return std::move(bits_).Finish(); }

 private:
  BitWriter bits_;
};

// Throws Error if the bytes aren't columns. They must outlive the reader.
class ColumnReader {
 public:
  explicit ColumnReader(std::string_view bytes) : bits_(bytes) {}
  Column Get(size_t length) { return Get(length, true); }
  // Reads a column of one value, which may be at most `limit`.
  size_t GetCount(size_t limit);
  // What follows the columns that have been read, and their padding.
  std::string_view Rest() const { return bits_.Rest(); }
  size_t position() const { return bits_.position(); }

 private:
  Column Get(size_t length, bool may_have_unit);

  BitReader bits_;
};

}  // namespace ripplemap
