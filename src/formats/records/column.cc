#include "formats/records/column.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace ripplemap {
namespace {

// A value's width is coded as its distance from the expected width, and its other bits are written as they
// are. Distances under kEscape are in unary, and the rest are replaced by the width itself.
constexpr unsigned kEscape = 8;
constexpr unsigned kWidthBits = 7;
// In the place of a fixed width. The minimum's place then has a unit, and a column of its multiples follows.
constexpr unsigned kInUnits = 127;

// A moving average of recent widths, in sixteenths.
class ExpectedWidth {
 public:
  int get() const { return static_cast<int>((sixteenths_ + 8) / 16); }
  void Update(unsigned width) { sixteenths_ = (sixteenths_ + 16 * width) / 2; }

 private:
  unsigned sixteenths_ = 0;
};

void PutAdaptive(const Column& column, BitWriter::Pen& out) {
  ExpectedWidth expected;
  for (const uint64_t value : column) {
    const unsigned low_bits = std::bit_width(value | 1) - 1;
    const unsigned width = low_bits + (value != 0);
    const unsigned code = std::min(Zigzag(static_cast<int>(width) - expected.get()), kEscape);
    const unsigned escape = -static_cast<unsigned>(code == kEscape);  // a branch here would often be missed
    const uint64_t prefix = 1U << code | (width << (kEscape + 1) & escape);
    const unsigned prefix_bits = code + 1 + (kWidthBits & escape);
    const uint64_t low = value & ((uint64_t{1} << low_bits) - 1);
    if (prefix_bits + low_bits <= 64) [[likely]] {
      out.Put(prefix | low << prefix_bits, prefix_bits + low_bits);
    } else {
      out.Put(prefix, prefix_bits);
      out.Put(low, low_bits);
    }
    expected.Update(width);
  }
}

// It reads through a copy, which can stay in registers, since no store to the column can change it.
[[gnu::flatten]] void GetAdaptive(BitReader& bits, Column& column) {
  BitReader in = bits;
  ExpectedWidth expected;
  for (uint64_t& value : column) {
    const unsigned code = in.GetUnary();
    const unsigned width = code < kEscape ? expected.get() + Unzigzag(code) : in.Get(kWidthBits);
    if (width > 64) throw Error("a batch has a value of impossible width");
    value = width == 0 ? 0 : uint64_t{1} << (width - 1) | in.Get(width - 1);
    expected.Update(width);
  }
  bits = in;
}

[[gnu::flatten]] void GetFixed(BitReader& bits, uint64_t least, unsigned width, Column& column) {
  if (width == 0) return void(std::ranges::fill(column, least));
  BitReader in = bits;
  for (uint64_t& value : column) value = least + in.Get(width);
  bits = in;
}

}  // namespace

Column Differences(Column column) {
  std::adjacent_difference(column.begin(), column.end(), column.begin());
  return column;
}

Column Sums(Column column) {
  std::partial_sum(column.begin(), column.end(), column.begin());
  return column;
}

void ColumnWriter::Put(const Column& column) {
  if (column.empty()) return;
  uint64_t least = column[0];
  uint64_t most = least;
  for (const uint64_t value : column) {  // std::minmax would branch on each pair
    least = std::min(least, value);
    most = std::max(most, value);
  }
  const unsigned width = std::bit_width(most - least);
  const size_t fixed_bits = width * column.size() + std::bit_width(least) + 2 * kWidthBits;
  if (fixed_bits > column.size()) {  // the adaptive code takes at least a bit for each value
    const size_t before = bits_.size();
    bits_.Put(0, 1);
    bits_.PutMany(column.size() * (kEscape + kWidthBits + 1 + std::bit_width(most)),
                  [&](BitWriter::Pen& pen) { PutAdaptive(column, pen); });
    if (bits_.size() - before - 1 < fixed_bits) return;
    bits_.Rewind(before);
  }
  bits_.Put(1, 1);
  bits_.PutNumber(least);
  bits_.Put(width, kWidthBits);
  if (width == 0) return;
  bits_.PutMany(width * column.size(), [&](BitWriter::Pen& pen) {
    for (const uint64_t value : column) pen.Put(value - least, width);
  });
}

void ColumnWriter::PutInUnits(const Column& column, uint64_t unit) {
  if (column.empty()) return;
  bits_.Put(1, 1);
  bits_.PutNumber(unit);
  bits_.Put(kInUnits, kWidthBits);
  Put(column);
}

void ColumnWriter::Copy(std::string_view bytes, size_t from, size_t to) {
  constexpr size_t kStep = 56;
  BitReader in(bytes.substr(from / 8));
  in.Get(from % 8);
  bits_.PutMany(to - from, [&](BitWriter::Pen& pen) {
    for (size_t at = from; at < to; at += kStep) {
      const unsigned width = std::min(kStep, to - at);
      pen.Put(in.Get(width), width);
    }
  });
}

Column ColumnReader::Get(size_t length, bool may_have_unit) {
  Column column(length);
  if (length == 0) return column;
  if (bits_.Get(1) == 0) {
    GetAdaptive(bits_, column);
    return column;
  }
  const uint64_t least = bits_.GetNumber();
  const unsigned width = bits_.Get(kWidthBits);
  if (width == kInUnits && may_have_unit) {
    column = Get(length, false);
    for (uint64_t& value : column) value *= least;
    return column;
  }
  GetFixed(bits_, least, width, column);
  return column;
}

size_t ColumnReader::GetCount(size_t limit) {
  const uint64_t count = Get(1)[0];
  if (count > limit) throw Error("a batch has a list of {} entries where {} is the most", count, limit);
  return count;
}

}  // namespace ripplemap
