#include "engine/pulse/wire.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

#include "proto/pulse.pb.h"

namespace ripplemap {
namespace {

// It rises when a release changes what a slot, a log or a sum means.
constexpr uint32_t kMethod = 2;
constexpr int kNumbersPerMark = 4;

using SlotSet = std::bitset<kSlotsPerSpan>;
using Floats = FloatsOf<SlotSum>;
using Halves = std::array<uint16_t, std::tuple_size_v<Floats>>;

auto CostsOf(auto& log) {
  return std::array{&log.costs.earned, &log.costs.slots, &log.costs.marks, &log.costs.charged};
}

bool AreFinite(const auto& numbers) {
  return std::ranges::all_of(numbers, [](float number) { return std::isfinite(number); });
}

bool ReadNumbers(const google::protobuf::RepeatedField<float>& numbers, const auto& places) {
  if (std::cmp_not_equal(numbers.size(), places.size())) return false;
  for (int i = 0; i < numbers.size(); ++i) *places[i] = numbers[i];
  return AreFinite(numbers);
}

std::string BytesOf(const SlotSet& slots) {
  std::string bytes((slots.size() + 7) / 8, 0);
  for (size_t slot = 0; slot < slots.size(); ++slot)
    bytes[slot / 8] = static_cast<char>(bytes[slot / 8] | (slots[slot] ? 1 << slot % 8 : 0));
  return bytes;
}

SlotSet SlotsOf(std::string_view bytes) {
  SlotSet slots;
  for (size_t slot = 0; slot < std::min(slots.size(), 8 * bytes.size()); ++slot)
    slots[slot] = (bytes[slot / 8] >> slot % 8 & 1) != 0;
  return slots;
}

bool Parse(std::string_view bytes, auto& packed) {
  return packed.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) && packed.method() == kMethod;
}

void Pack(const CallStream& stream, pb::PackedSums::Stream& packed) {
  packed.set_callee(stream.callee);
  for (const float total : std::bit_cast<FloatsOf<StreamTotals>>(stream.totals)) packed.add_totals(total);
  SlotSet busy;
  for (const auto& [slot, sum] : stream.slots) {
    Halves halves;
    std::ranges::transform(std::bit_cast<Floats>(sum), halves.begin(), [](float number) {
      return static_cast<uint16_t>((std::bit_cast<uint32_t>(number) + 0x8000) >> 16);
    });
    busy[slot] = true;
    packed.mutable_slots()->append(reinterpret_cast<const char*>(halves.data()), sizeof halves);
  }
  packed.set_busy(BytesOf(busy));
}

std::optional<CallStream> Unpack(const pb::PackedSums::Stream& packed) {
  const SlotSet busy = SlotsOf(packed.busy());
  FloatsOf<StreamTotals> totals;
  if (std::cmp_not_equal(packed.totals_size(), totals.size()) || !AreFinite(packed.totals()) ||
      packed.slots().size() != busy.count() * sizeof(Halves)) {
    return std::nullopt;
  }
  std::ranges::copy(packed.totals(), totals.begin());
  CallStream stream{.callee = packed.callee(), .totals = std::bit_cast<StreamTotals>(totals)};
  stream.slots.reserve(busy.count());
  const char* next = packed.slots().data();
  for (size_t slot = 0; slot < busy.size(); ++slot) {
    if (!busy[slot]) continue;
    Halves halves;
    std::memcpy(halves.data(), std::exchange(next, next + sizeof halves), sizeof halves);
    Floats floats;
    std::ranges::transform(halves, floats.begin(),
                           [](uint32_t half) { return std::bit_cast<float>(half << 16); });
    if (!AreFinite(floats)) return std::nullopt;
    stream.slots.emplace_back(slot, std::bit_cast<SlotSum>(floats));
  }
  return stream;
}

}  // namespace

std::string Pack(const PulseLog& log) {
  pb::PackedLog packed;
  packed.set_method(kMethod);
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
  if (!Parse(bytes, packed) || packed.odds() >= kPulseOddsScale || packed.marks_size() % kNumbersPerMark != 0)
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
  packed.set_method(kMethod);
  packed.set_requests(static_cast<float>(sums.requests));
  packed.set_timed(static_cast<float>(sums.timed));
  packed.set_untimed_calls(sums.untimed_calls);
  packed.set_untimed_pools(sums.untimed_pools);
  for (const CallStream& stream : sums.streams) Pack(stream, *packed.add_streams());
  return packed.SerializeAsString();
}

std::optional<SlotSums> UnpackSums(std::string_view bytes) {
  pb::PackedSums packed;
  if (!Parse(bytes, packed) || !AreFinite(std::array{packed.requests(), packed.timed()})) return std::nullopt;
  SlotSums sums{.requests = packed.requests(),
                .timed = packed.timed(),
                .untimed_calls = packed.untimed_calls(),
                .untimed_pools = packed.untimed_pools()};
  for (const pb::PackedSums::Stream& one : packed.streams()) {
    std::optional<CallStream> stream = Unpack(one);
    if (!stream || (!sums.streams.empty() && stream->callee <= sums.streams.back().callee))
      return std::nullopt;
    sums.streams.push_back(*std::move(stream));
  }
  return sums;
}

}  // namespace ripplemap
