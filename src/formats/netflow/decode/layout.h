#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <optional>
#include <string_view>

#include "formats/netflow/decode/bytes.h"
#include "formats/netflow/decode/flow.h"
#include "proto/netflow.pb.h"

namespace ripplemap::netflow {

inline constexpr uint32_t kVariableLength = 65535;
// pmacct's times in microseconds are seconds and then microseconds, in 8 bytes each.
inline constexpr uint32_t kTimevalLength = 16;
// Added to an element's number for the same field of the reverse direction.
inline constexpr uint32_t kReverse = 1 << 16;

// The information elements that matter here.
// clang-format off
enum class Slot : uint8_t {
  kSource4, kDestination4, kSource6, kDestination6, kSourcePort, kDestinationPort, kProtocol, kTcpFlags,
  kNatDestination4, kNatDestination6, kNatDestinationPort, kNatSource4, kNatSource6, kNatSourcePort,
  kFirewallEvent, kForwardingStatus, kInitiator, kReverseTcpFlags, kEndReason, kEventMillis, kEtherType, kNextHeader,
  kPackets, kOctets, kTotalPackets, kTotalOctets, kShortest, kLongest, kOutPackets, kOutOctets,
  kReversePackets, kReverseOctets, kReverseTotalPackets, kReverseTotalOctets,
  kInitiatorPackets, kInitiatorPayload, kResponderPackets, kResponderPayload,
  kReverseStartNanos, kReverseStartMicros, kReverseStartDelta, kReverseStartMillis, kReverseStartUptime,
  kReverseStartSeconds,
  kStartNanos, kStartMicros, kStartDelta, kStartMillis, kStartUptime, kStartSeconds,
  kEndNanos, kEndMicros, kEndDelta, kEndMillis, kEndUptime, kEndSeconds,
  kBootMillis, kSampler, kSamplingInterval, kTaken, kSkipped, kSampleSize, kPopulation, kProbability,
  kPacketAlgorithm, kFlowAlgorithm, kHashMin, kHashMax, kSelectedMin, kSelectedMax,
  kIngress, kEgress, kObservationPoint, kLineCard, kProcess, kIgnoredPackets, kUnsentFlows, kUnsentPackets,
  kDomain,
  kChainedSelectors,  // no element: the template has a selector's rate or kind more than once
  kIgnored,
};
// clang-format on

// Which slots a record has, and where.
class Places {
 public:
  constexpr void Set(Slot slot, uint16_t offset, uint16_t length) {
    if (slot != Slot::kIgnored) present_ |= Bit(slot);
    places_[static_cast<size_t>(slot)] = {offset, length};
  }

 private:
  friend class Record;
  struct Place {
    uint16_t offset = 0;
    uint16_t length = 0;
  };
  using Bits = __uint128_t;
  static constexpr Bits Bit(Slot slot) { return Bits{1} << static_cast<unsigned>(slot); }
  static_assert(static_cast<unsigned>(Slot::kIgnored) < 128);

  Bits present_ = 0;
  std::array<Place, static_cast<size_t>(Slot::kIgnored) + 1> places_{};
};

// One data record. It borrows from the message and from its Layout, until the Layout's next record.
class Record {
 public:
  // A number of any length is read as the 8 bytes that end with it, so this many before `data` must be
  // readable. A message's header sees to that.
  static constexpr size_t kLead = sizeof(uint64_t);

  Record(const char* data, const Places& places) : data_(data), places_(places), present_(places.present_) {}

  // The same record without any other slots. The compiler then drops the code that would read those.
  Record Only(std::same_as<Slot> auto... slots) const {
    Record part = *this;
    part.present_ &= (Places::Bit(slots) | ...);
    return part;
  }
  bool HasSlotsOf(const Record& other) const { return present_ == other.present_; }

  // Whether it has any of them.
  bool Has(std::same_as<Slot> auto... slots) const { return (present_ & (Places::Bit(slots) | ...)) != 0; }
  // 0 if absent.
  uint64_t Number(Slot slot) const {
    if (!Has(slot)) return 0;
    const unsigned length = At(slot).length;
    return ReadNumber(Bytes(slot) + length - kLead, kLead) & ~uint64_t{0} >> (64 - 8 * length);
  }
  // IPFIX lets a float64 be sent as a float32.
  double Real(Slot slot) const {
    if (At(slot).length != sizeof(float)) return std::bit_cast<double>(Number(slot));
    return std::bit_cast<float>(static_cast<uint32_t>(Number(slot)));
  }
  // 0 if absent.
  size_t Length(Slot slot) const { return At(slot).length; }
  // Only if it has the slot.
  const char* Bytes(Slot slot) const { return data_ + At(slot).offset; }

 private:
  const Places::Place& At(Slot slot) const { return places_.places_[static_cast<size_t>(slot)]; }

  const char* data_;
  const Places& places_;
  Places::Bits present_;
};

// A template, compiled so that a record's fields are found without walking it, unless some vary in length.
class Layout {
 public:
  explicit Layout(pb::ExporterMemory::Template definition);

  const pb::ExporterMemory::Template& definition() const { return definition_; }

  // Whether its records are flows, and not options.
  bool holds_flows() const { return holds_flows_; }

  // Whether they have fields of the reverse direction.
  bool two_way() const { return two_way_; }
  // Has the slots that every record has, and no values.
  Record Blank() const { return {nullptr, places_}; }

  // Takes the set's next record. Nothing at its padding, or if the record overruns the set.
  std::optional<Record> Next(Cursor& set) {
    if (least_length_ == 0 || set.rest().size() < least_length_) return std::nullopt;
    if (varies_) return Walk(set);
    return Record(set.Take(least_length_).data(), places_);
  }

 private:
  std::optional<Record> Walk(Cursor& set);

  pb::ExporterMemory::Template definition_;
  std::vector<Slot> slots_;
  Places places_;
  size_t least_length_ = 0;
  bool varies_ = false;
  bool holds_flows_ = false;
  bool two_way_ = false;
};

}  // namespace ripplemap::netflow
