#include "formats/records/trace_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "engine/span/sort_by_key.h"
#include "formats/records/column.h"
#include "formats/records/packed.h"

namespace ripplemap {
namespace {

// The packed columns, in their stored order. All differences wrap, so any value survives.
enum Packed : uint8_t {
  kOwners,
  kServers,
  kFlags,
  kReplySteps,  // these two are as in MessageCoder
  kReplyLags,
  kAnswerSteps,
  kAnswerLags,
  kNames,   // for each reply or answer that is not listed
  kTimes,   // for the same, from the time before
  kCalled,  // until `replied`
  kPatience,
  kResumed,  // from `replied`, unless it is kNever
  kPackedColumns,
};

// The places of the flags' fields.
constexpr int kRequestShift = 3;
constexpr int kCallShift = 5;
constexpr int kAfterHintShift = 12;
constexpr uint32_t kWitnessMask = 3;
constexpr uint32_t kCarrierMask = 3;
constexpr uint32_t kClosed = 1 << 2;
constexpr uint32_t kNeverResumed = 1 << 7;
// Agents up to 0.6.0 set none of these. Each is stored as the absence of a doubt, so their rows prove no
// wait.
constexpr uint32_t kAsked = 1 << 8;
constexpr uint32_t kNotBypassed = 1 << 9;
constexpr uint32_t kNotMingled = 1 << 10;
constexpr uint32_t kWorkedThrough = 1 << 11;

using Writers = std::array<PackedWriter, kPackedColumns>;
using Readers = std::array<PackedReader, kPackedColumns>;

uint32_t Distance(uint32_t from, uint32_t to) {
  const uint32_t distance = to - from;
  return distance << 1 ^ -(distance >> 31);
}

uint32_t Advance(uint32_t from, uint32_t distance) { return from + (distance >> 1 ^ -(distance & 1)); }

// Codes a name and a time against the replies of a batch's inbound or outbound channels, in order of time. A
// listed message is 1 + its distance from the last one, and the distance of its time. Any other is 0.
class MessageCoder {
 public:
  MessageCoder(const Batch& batch, bool inbound)
      : steps_(inbound ? kAnswerSteps : kReplySteps), lags_(inbound ? kAnswerLags : kReplyLags) {
    size_t count = 0;
    for (const ChannelRecord& channel : batch.channels)
      count += channel.inbound == inbound ? channel.replies.size() : 0;
    listed_.reserve(count);
    for (const ChannelRecord& channel : batch.channels) {
      if (channel.inbound != inbound) continue;
      for (const Message& reply : channel.replies) listed_.emplace_back(reply.at, reply.name);
    }
    SortByKey(listed_, &std::pair<Offset, uint32_t>::first, std::identity());
  }

  void Put(uint32_t name, Offset time, Writers& out) {
    for (size_t place = places_.empty() ? 0 : listed_.size(); place < listed_.size(); ++place)
      places_.emplace(listed_[place].second, place);
    if (const auto found = places_.find(name); found != places_.end()) {
      out[steps_].Put(1 + Distance(std::exchange(place_, found->second), found->second));
      out[lags_].Put(Distance(listed_[place_].first, time));
    } else {
      out[steps_].Put(0);
      out[kNames].Put(name);
      out[kTimes].Put(Distance(time_, time));
    }
    time_ = time;
  }

  std::pair<uint32_t, Offset> Get(Readers& in) {
    const uint32_t step = in[steps_].Get();
    if (step == 0) {
      time_ = static_cast<Offset>(Advance(time_, in[kTimes].Get()));
      return {in[kNames].Get(), time_};
    }
    place_ = Advance(place_, step - 1);
    if (place_ >= listed_.size()) throw Error("a batch has a trace of no message");
    time_ = static_cast<Offset>(Advance(listed_[place_].first, in[lags_].Get()));
    return {listed_[place_].second, time_};
  }

 private:
  const Packed steps_;
  const Packed lags_;
  std::vector<std::pair<Offset, uint32_t>> listed_;
  absl::flat_hash_map<uint32_t, uint32_t> places_;  // by name
  uint32_t place_ = 0;
  Offset time_ = 0;
};

uint32_t FlagsOf(const CallTrace& trace) {
  return static_cast<uint32_t>(trace.witness) | (trace.closed ? kClosed : 0) |
         static_cast<uint32_t>(trace.request) << kRequestShift |
         static_cast<uint32_t>(trace.call) << kCallShift |
         (trace.resumed == CallTrace::kNever ? kNeverResumed : 0) | (trace.unasked ? 0 : kAsked) |
         (trace.bypassed ? 0 : kNotBypassed) | (trace.mingled ? 0 : kNotMingled) |
         (trace.worked_through ? kWorkedThrough : 0) |
         static_cast<uint32_t>(trace.after_hint) << kAfterHintShift;
}

Carrier CarrierIn(uint32_t bits) {
  const auto carrier = static_cast<Carrier>(bits & kCarrierMask);
  if (carrier > Carrier::kDelivery) throw Error("a batch has a trace of unknown kind");
  return carrier;
}

}  // namespace

std::string EncodeTraces(const Batch& batch) {
  if (batch.traces.empty() && batch.followed.empty()) return "";
  if (batch.traces.size() > kMaxBatchTraces || batch.followed.size() > kMaxBatchRecords)
    throw Error("a batch has {} traces, and the limit is {}", batch.traces.size(), kMaxBatchTraces);
  std::vector<CallTrace> traces = batch.traces;
  std::ranges::sort(traces, {}, [](const CallTrace& trace) { return std::tie(trace.owner, trace.replied); });
  Writers columns;
  MessageCoder replies(batch, false);
  MessageCoder answers(batch, true);
  for (const CallTrace& trace : traces) {
    columns[kOwners].Put(trace.owner);
    columns[kServers].Put(trace.unix_server);
    columns[kFlags].Put(FlagsOf(trace));
    replies.Put(trace.reply, trace.replied, columns);
    answers.Put(trace.answer, trace.answered, columns);
    columns[kCalled].Put(static_cast<uint32_t>(trace.replied) - trace.called);
    columns[kPatience].Put(trace.patience);
    if (trace.resumed != CallTrace::kNever) columns[kResumed].Put(Distance(trace.replied, trace.resumed));
  }
  Column owners;
  Column untils;
  for (const FollowedRecord& followed : batch.followed) {
    owners.push_back(followed.owner);
    untils.push_back(static_cast<uint32_t>(followed.until));
  }
  std::string packed;
  Column lengths;
  for (PackedWriter& column : columns) {
    const std::string bytes = std::move(column).Finish();
    lengths.push_back(bytes.size());
    packed += bytes;
  }
  ColumnWriter out;
  for (const Column& column : {Column{owners.size()}, owners, untils, Column{traces.size()}, lengths})
    out.Put(column);
  return std::move(out).Finish() + packed;
}

void DecodeTraces(std::string_view bytes, Batch& batch) {
  if (bytes.empty()) return;
  ColumnReader in(bytes);
  const Column owners = in.Get(in.GetCount(kMaxBatchRecords));
  const Column untils = in.Get(owners.size());
  for (size_t i = 0; i < owners.size(); ++i)
    batch.followed.push_back({static_cast<uint32_t>(owners[i]), static_cast<Offset>(untils[i])});
  batch.traces.resize(in.GetCount(kMaxBatchTraces));
  const Column lengths = in.Get(kPackedColumns);
  std::string_view rest = in.Rest();
  Readers columns;
  for (size_t i = 0; i < kPackedColumns; ++i) columns[i] = PackedReader(TakeBytes(rest, lengths[i]));
  if (batch.traces.empty()) return;
  MessageCoder replies(batch, false);
  MessageCoder answers(batch, true);
  for (CallTrace& trace : batch.traces) {
    trace.owner = columns[kOwners].Get();
    trace.unix_server = columns[kServers].Get();
    const uint32_t flags = columns[kFlags].Get();
    trace.witness = static_cast<Witness>(flags & kWitnessMask);
    trace.closed = (flags & kClosed) != 0;
    trace.unasked = (flags & kAsked) == 0;
    trace.bypassed = (flags & kNotBypassed) == 0;
    trace.mingled = (flags & kNotMingled) == 0;
    trace.worked_through = (flags & kWorkedThrough) != 0;
    trace.after_hint = static_cast<Witness>(flags >> kAfterHintShift & kWitnessMask);
    trace.request = CarrierIn(flags >> kRequestShift);
    trace.call = CarrierIn(flags >> kCallShift);
    std::tie(trace.reply, trace.replied) = replies.Get(columns);
    std::tie(trace.answer, trace.answered) = answers.Get(columns);
    trace.called = static_cast<Offset>(trace.replied - columns[kCalled].Get());
    trace.patience = static_cast<Offset>(columns[kPatience].Get());
    if ((flags & kNeverResumed) == 0)
      trace.resumed = static_cast<Offset>(Advance(trace.replied, columns[kResumed].Get()));
  }
}

}  // namespace ripplemap
