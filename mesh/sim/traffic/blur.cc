#include "mesh/sim/traffic/blur.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <numeric>

#include "mesh/model/semantics.h"
#include "mesh/sim/traffic/links.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::Message;
using ripplemap::Micros;
using ripplemap::Offset;

constexpr auto kInOrder = [](const auto& a, const auto& b) {
  return (int64_t{a.at} << 32 | a.name) < (int64_t{b.at} << 32 | b.name);
};

// Quick where few messages are far from their place.
void InsertionSort(std::span<Message> messages) {
  for (size_t next = 1; next < messages.size(); ++next) {
    const Message message = messages[next];
    size_t place = next;
    for (; place > 0 && kInOrder(message, messages[place - 1]); --place)
      messages[place] = messages[place - 1];
    messages[place] = message;
  }
}

// Gives `convert` the function from true times to the host's, unless they are the same. Returns whether the
// host's clock jumps in the span.
bool ConvertTimes(const Host& host, Micros elapsed, const auto& convert) {
  const Micros end = elapsed + ripplemap::kSpanLength + ripplemap::kSealGrace;
  const bool jumps = std::ranges::any_of(host.clock.steps, [&](const RecordClock::Jump& jump) {
    const auto at = static_cast<Micros>(jump.at_s * ripplemap::kSecond);
    return elapsed <= at && at <= end;
  });
  if (!jumps && host.timestamp_resolution_us == 1) {
    const auto drift = static_cast<int64_t>(host.clock.drift_ppm * 1e-6 * 0x1p32);
    if (drift != 0) convert([drift](Offset at) { return static_cast<Offset>(at + (at * drift >> 32)); });
  } else {
    const Micros origin = RecordTime(host, kSimulationEpoch, elapsed);
    convert([&](Offset at) {
      constexpr Micros kFarthest = std::numeric_limits<Offset>::max() / 2;
      const Micros reading = RecordTime(host, kSimulationEpoch, elapsed + at);
      return static_cast<Offset>(std::clamp(reading - origin, -kFarthest, kFarthest));
    });
  }
  return jumps;
}

}  // namespace

// Deals the messages into twice as many buckets of equal time, which takes a third as long as std::sort.
void SortMessages(std::vector<Message>& messages) {
  constexpr size_t kFew = 24;
  if (messages.size() <= kFew) return InsertionSort(messages);
  const auto [first, last] = std::ranges::minmax(messages, {}, &Message::at);
  const size_t buckets = 2 * messages.size();
  const uint64_t scale = (uint64_t{buckets} << 32) / (static_cast<uint64_t>(last.at - first.at) + 1);
  const auto bucket = [scale, start = first.at](const Message& message) {
    return static_cast<uint64_t>(message.at - start) * scale >> 32;
  };
  thread_local std::vector<uint32_t> reused_places;
  thread_local std::vector<Message> reused_copy;
  reused_places.assign(buckets, 0);
  reused_copy = messages;
  const std::span places(reused_places);
  for (const Message& message : messages) ++places[bucket(message)];
  uint32_t fullest = 0;
  uint32_t before = 0;
  for (uint32_t& place : places) {
    fullest = std::max(fullest, place);
    before += std::exchange(place, before);
  }
  for (const Message& message : reused_copy) messages[places[bucket(message)]++] = message;
  for (uint32_t index = 0, start = 0; fullest > kFew && index < buckets; start = places[index++]) {
    if (places[index] - start > kFew)
      std::sort(messages.begin() + start, messages.begin() + places[index], kInOrder);
  }
  InsertionSort(messages);
}

void MergeBursts(ripplemap::Channel& channel) {
  struct Last {
    Offset at = -kSilenceUs;
    bool reply = false;
  };
  struct Cursor {
    std::vector<Message>& list;
    size_t read = 0;
    size_t kept = 0;

    Offset next() const { return read < list.size() ? list[read].at : std::numeric_limits<Offset>::max(); }
  };
  absl::flat_hash_map<uint32_t, Last> connections;
  Cursor requests{channel.requests};
  Cursor replies{channel.replies};
  for (size_t left = channel.requests.size() + channel.replies.size(); left > 0; --left) {
    const bool reply = replies.next() < requests.next();
    Cursor& cursor = reply ? replies : requests;
    const Message message = cursor.list[cursor.read++];
    if (message.connection >= kFirstSharedPort) {
      const Last last =
          std::exchange(connections[uint32_t{message.peer} << 16 | message.connection], {message.at, reply});
      if (last.reply == reply && message.at - last.at < kSilenceUs) continue;
    }
    cursor.list[cursor.kept++] = message;
  }
  channel.requests.resize(requests.kept);
  channel.replies.resize(replies.kept);
}

void ApplyClock(const Host& host, Micros elapsed, ripplemap::Channel& channel) {
  const bool jumps = ConvertTimes(host, elapsed, [&](const auto& read) {
    for (Message& message : channel.requests) message.at = read(message.at);
    for (Message& message : channel.replies) message.at = read(message.at);
    for (ripplemap::Trial& trial : channel.trials) trial.at = read(trial.at);
    if (channel.recorded_until != ripplemap::kWholeSpan)
      channel.recorded_until = read(channel.recorded_until);
  });
  if (jumps) {
    SortMessages(channel.requests);
    SortMessages(channel.replies);
  }
  std::ranges::sort(channel.trials, kInOrder);
}

void ApplyClock(const Host& host, Micros elapsed, std::vector<ripplemap::CallTrace>& traces) {
  ConvertTimes(host, elapsed, [&](const auto& read) {
    for (ripplemap::CallTrace& trace : traces) {
      for (Offset* time : {&trace.called, &trace.replied, &trace.resumed, &trace.answered}) {
        if (*time != ripplemap::CallTrace::kNever) *time = read(*time);
      }
    }
  });
}

}  // namespace ripplemesh::sim
