#include "engine/pulse/wire.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

#include "proto/pulse.pb.h"

namespace ripplemap {
namespace {

// Each rises when a release changes what a slot, or such a message, means.
constexpr uint32_t kLogMethod = 2;
constexpr uint32_t kSumsMethod = 12;
constexpr int kNumbersPerMark = 4;

using SlotSet = std::bitset<kSlotsPerSpan>;
using Floats = FloatsOf<SlotSum>;
static_assert(std::tuple_size_v<Floats> <= 16);

auto CostsOf(auto& log) {
  return std::array{&log.costs.earned,  &log.costs.slots,     &log.costs.marks, &log.costs.charged,
                    &log.costs.singles, &log.costs.instances, &log.costs.busy};
}

bool AreFinite(const auto& numbers) {
  return std::ranges::all_of(numbers, [](float number) { return std::isfinite(number); });
}

// Stored logs may lack the last ones.
bool ReadNumbers(const google::protobuf::RepeatedField<float>& numbers, const auto& places) {
  if (std::cmp_greater(numbers.size(), places.size())) return false;
  for (int i = 0; i < numbers.size(); ++i) *places[i] = numbers[i];
  return AreFinite(numbers);
}

using SlotBytes = std::array<char, sizeof(SlotSet)>;
static_assert(std::endian::native == std::endian::little);

std::string BytesOf(const SlotSet& slots) {
  return {std::bit_cast<SlotBytes>(slots).data(), (slots.size() + 7) / 8};
}

SlotSet SlotsOf(std::string_view bytes) {
  SlotBytes padded{};
  bytes.copy(padded.data(), padded.size());
  return std::bit_cast<SlotSet>(padded) & SlotSet().set();
}

bool Parse(std::string_view bytes, uint32_t method, auto& packed) {
  return packed.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) && packed.method() == method;
}

void Pack(const CallStream& stream, pb::PackedSums::Stream& packed) {
  packed.set_callee(stream.callee);
  for (const float total : std::bit_cast<FloatsOf<StreamTotals>>(stream.totals)) packed.add_totals(total);
  SlotSet busy;
  std::vector<uint16_t> halves;
  for (const auto& [slot, sum] : stream.slots) {
    busy[slot] = true;
    const size_t mask = halves.size();
    halves.push_back(0);
    const auto floats = std::bit_cast<Floats>(sum);
    for (size_t i = 0; i < floats.size(); ++i) {
      if (floats[i] == 0) continue;
      halves[mask] |= 1U << i;
      halves.push_back((std::bit_cast<uint32_t>(floats[i]) + 0x8000) >> 16);
    }
  }
  packed.set_slots(halves.data(), halves.size() * sizeof(uint16_t));
  packed.set_busy(BytesOf(busy));
}

std::optional<CallStream> Unpack(const pb::PackedSums::Stream& packed) {
  const SlotSet busy = SlotsOf(packed.busy());
  FloatsOf<StreamTotals> totals;
  if (std::cmp_not_equal(packed.totals_size(), totals.size()) || !AreFinite(packed.totals())) {
    return std::nullopt;
  }
  std::ranges::copy(packed.totals(), totals.begin());
  CallStream stream{.callee = packed.callee(), .totals = std::bit_cast<StreamTotals>(totals)};
  stream.slots.reserve(busy.count());
  const std::string& bytes = packed.slots();
  size_t read = 0;
  const auto next = [&] {
    uint16_t half = 0;
    if (read + sizeof half <= bytes.size()) std::memcpy(&half, &bytes[read], sizeof half);
    read += sizeof half;
    return uint32_t{half};
  };
  for (size_t slot = 0; slot < busy.size(); ++slot) {
    if (!busy[slot]) continue;
    Floats floats{};
    bool finite = true;
    for (uint32_t mask = next() & ((1U << floats.size()) - 1); mask != 0; mask &= mask - 1)
      finite &= std::isfinite(floats[std::countr_zero(mask)] = std::bit_cast<float>(next() << 16));
    if (!finite) return std::nullopt;
    stream.slots.emplace_back(slot, std::bit_cast<SlotSum>(floats));
  }
  if (read != bytes.size()) return std::nullopt;
  return stream;
}

}  // namespace

std::string Pack(const PulseLog& log) {
  pb::PackedLog packed;
  packed.set_method(kLogMethod);
  packed.set_odds(log.odds);
  packed.set_coin_id(log.coin_id);
  packed.set_requests(log.requests);
  for (const double* cost : CostsOf(log)) packed.add_costs(static_cast<float>(*cost));
  packed.set_took_part(BytesOf(log.took_part));
  for (const PulseLog::Mark& mark : log.marks) {
    for (const uint32_t number : {uint32_t{mark.slot}, mark.requests, mark.held, mark.held_us})
      packed.add_marks(number);
  }
  return packed.SerializeAsString();
}

std::optional<PulseLog> UnpackLog(std::string_view bytes) {
  pb::PackedLog packed;
  if (!Parse(bytes, kLogMethod, packed) || packed.odds() >= kPulseOddsScale ||
      packed.marks_size() % kNumbersPerMark != 0)
    return std::nullopt;
  PulseLog log;
  log.odds = static_cast<uint16_t>(packed.odds());
  log.coin_id = packed.coin_id();
  log.requests = packed.requests();
  log.took_part = SlotsOf(packed.took_part());
  if (!ReadNumbers(packed.costs(), CostsOf(log))) return std::nullopt;
  for (int i = 0; i < packed.marks_size(); i += kNumbersPerMark) {
    if (packed.marks(i) >= kSlotsPerSpan) return std::nullopt;
    log.marks.push_back({.slot = static_cast<uint16_t>(packed.marks(i)),
                         .requests = packed.marks(i + 1),
                         .held = packed.marks(i + 2),
                         .held_us = packed.marks(i + 3)});
  }
  return log;
}

std::string Pack(const SlotSums& sums) {
  pb::PackedSums packed;
  packed.set_method(kSumsMethod);
  packed.set_requests(static_cast<float>(sums.requests));
  packed.set_timed(static_cast<float>(sums.timed));
  packed.set_untimed_calls(sums.untimed_calls);
  for (const CallStream& stream : sums.streams) Pack(stream, *packed.add_streams());
  return packed.SerializeAsString();
}

void NoteUntimedCalls(std::string& packed) {
  pb::PackedSums more;
  more.set_untimed_calls(true);
  more.AppendToString(&packed);
}

bool AreSumsOfThisRelease(std::string_view bytes) {
  pb::PackedSums packed;
  return Parse(bytes, kSumsMethod, packed);
}

std::optional<SlotSums> UnpackSums(std::string_view bytes) {
  pb::PackedSums packed;
  if (!Parse(bytes, kSumsMethod, packed) || !AreFinite(std::array{packed.requests(), packed.timed()}))
    return std::nullopt;
  SlotSums sums{
      .requests = packed.requests(), .timed = packed.timed(), .untimed_calls = packed.untimed_calls()};
  for (const pb::PackedSums::Stream& one : packed.streams()) {
    std::optional<CallStream> stream = Unpack(one);
    if (!stream || (!sums.streams.empty() && stream->callee <= sums.streams.back().callee))
      return std::nullopt;
    sums.streams.push_back(*std::move(stream));
  }
  return sums;
}

}  // namespace ripplemap
