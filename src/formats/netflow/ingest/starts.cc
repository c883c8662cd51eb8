#include "formats/netflow/ingest/starts.h"

#include <algorithm>
#include <numeric>

namespace ripplemap::netflow {
namespace {

template <typename Item, typename Time>
void SortBy(std::span<Item> items, Time time) {
  if (!std::ranges::is_sorted(items, {}, time)) std::ranges::sort(items, {}, time);
}

// For a client's record.
bool LastsUntil(const FlowChannel::Start& start, Micros time) {
  return start.duration_us != kOnlyAnswered && start.time + start.duration_us >= time;
}

}  // namespace

void StartList::Clear() {
  starts_.clear();
  v6_pairs_.clear();
  v6_numbers_.clear();
}

void StartList::Add(const StartList& other) {
  const size_t before = starts_.size();
  starts_.insert(starts_.end(), other.starts_.begin(), other.starts_.end());
  if (other.v6_pairs_.empty()) return;
  std::vector<uint64_t> numbers;
  numbers.reserve(other.v6_pairs_.size());
  for (const auto& [client, server] : other.v6_pairs_) numbers.push_back(NumberOf({client, server}));
  for (PackedStart& start : std::span(starts_).subspan(before)) {
    if ((start.offset_and_flags & kV6Flag) != 0) start.addresses = numbers.at(start.addresses);
  }
}

uint64_t StartList::NumberOf(const Endpoints& ends) {
  const auto [entry, added] = v6_numbers_.try_emplace({ends.client, ends.server}, v6_pairs_.size());
  if (added) v6_pairs_.push_back({ends.client, ends.server});
  return entry->second;
}

ChannelKey StartList::KeyOf(const PackedStart& start) const {
  const uint64_t addresses = start.addresses;
  const auto [client, server] =
      (start.offset_and_flags & kV6Flag) != 0
          ? v6_pairs_[addresses]
          : std::array{Address::FromV4(addresses), Address::FromV4(addresses >> 32)};
  return {{client, server, 0, start.server_port}, static_cast<Direction>(start.offset_and_flags % kV6Flag)};
}

void StartList::ForEach(const std::function<void(const Endpoints&, Direction, Micros)>& visit) const {
  for (const PackedStart& start : starts_) {
    auto [ends, direction] = KeyOf(start);
    ends.client_port = start.client_port;
    visit(ends, direction, Micros{start.offset_and_flags % kAnsweredFlag >> kFlagBits} - kSameStart);
  }
}

void StartList::ForEachAnswer(const std::function<void(const ChannelKey&)>& visit) const {
  for (const PackedStart& start : starts_) {
    if (ShowsAnswer(start)) visit(KeyOf(start));
  }
}

// A counting sort, which leaves each channel's starts in the order of their arrival.
[[gnu::flatten]] void StartSorter::Group(const StartList& list, SpanId span) {
  numbers_.clear();
  numbers_.reserve(channels_.size());
  channels_.clear();
  ends_.clear();
  channel_of_.resize(std::max(channel_of_.size(), list.size()));
  items_.resize(std::max(items_.size(), list.size()));
  for (size_t i = 0; i < list.size(); ++i) {
    const StartList::PackedStart& start = list.starts_[i];
    const uint64_t addresses = start.addresses;
    const uint32_t flags = start.offset_and_flags % (1 << StartList::kFlagBits);
    const auto [entry, added] = numbers_.try_emplace(
        {addresses, start.server_port << StartList::kFlagBits | flags}, channels_.size());
    if (added) {
      const auto [ends, direction] = list.KeyOf(start);
      channels_.push_back({{ends.client, ends.server, ends.server_port, direction}});
      ends_.push_back(0);
    }
    channels_[entry->second].answered |= StartList::ShowsAnswer(start);
    ++ends_[channel_of_[i] = entry->second];
  }
  std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), 0U);
  const Micros origin = SpanStart(span) - kSameStart;
  for (size_t i = 0; i < list.size(); ++i) {
    const StartList::PackedStart& start = list.starts_[i];
    const uint32_t bits = start.offset_and_flags;
    items_[ends_[channel_of_[i]]++] = {{origin + (bits % StartList::kAnsweredFlag >> StartList::kFlagBits),
                                        start.duration_us, start.client_port},
                                       {.watcher = static_cast<uint8_t>(bits >> StartList::kWatcherShift),
                                        .may_be_tail = (bits & StartList::kTailFlag) != 0}};
  }
}

// The earlier connection that the record is of, or kNone.
uint32_t StartSorter::ConnectionOf(const Item& item, std::span<const Item> items) const {
  constexpr int kMostCompared = 64;
  const Micros time = item.start.time;
  uint32_t found = kNone;
  uint32_t place = item.previous;
  for (int left = kMostCompared; place != kNone && left > 0; place = items[place].previous, --left) {
    const Item& earlier = items[place];
    const bool near = time - starts_[earlier.connection].time <= kSameStart;
    // A server answers late if the first SYN was lost.
    if (item.start.duration_us == kOnlyAnswered) {
      if (near || LastsUntil(earlier.start, time)) return earlier.connection;
    } else if (!near) {
      if (time - earlier.start.time > kSameStart) break;
    } else if ((watchers_[earlier.connection] >> item.marks.watcher & 1) == 0) {
      found = earlier.connection;
    } else if (earlier.marks.watcher == item.marks.watcher &&
               (LastsUntil(earlier.start, time) || item.marks.may_be_tail)) {
      return earlier.connection;
    }
  }
  return found;
}

// The items must be in order of time. A record of the whole connection knows better than one of its first
// part.
void StartSorter::MergeRepeats(std::span<Item> items) {
  for (uint32_t place = 0; place < items.size(); ++place) {
    Item& item = items[place];
    const FlowChannel::Start& start = item.start;
    const uint32_t last = std::exchange(last_use_[start.client_port], place);
    if (last < place && items[last].start.client_port == start.client_port) item.previous = last;
    item.connection = ConnectionOf(item, items);
    if (item.connection == kNone) {
      item.connection = starts_.size();
      starts_.push_back(start);
      watchers_.push_back(0);
    }
    if (start.duration_us == kOnlyAnswered) continue;
    watchers_[item.connection] |= 1U << item.marks.watcher;
    FlowChannel::Start& first = starts_[item.connection];
    if (first.duration_us == kOnlyAnswered) {
      first = start;
    } else if (first.duration_us == FlowRecord::kStillOpen && start.duration_us < kOnlyAnswered) {
      first.duration_us = start.duration_us + (start.time - first.time);
    }
  }
}

std::span<const StartSorter::Channel> StartSorter::Sort(const StartList& list, SpanId span,
                                                        StartList* carry) {
  Group(list, span);
  starts_.clear();
  starts_.reserve(list.size());  // the channels point into it
  watchers_.clear();
  const Micros end = SpanStart(span + 1);
  for (size_t i = 0, first = 0; i < channels_.size(); first = ends_[i++]) {
    Channel& channel = channels_[i];
    const std::span items = std::span(items_).subspan(first, ends_[i] - first);
    const size_t before = starts_.size();
    SortBy(items, [](const Item& item) { return item.start.time; });
    MergeRepeats(items);
    const std::span starts = std::span(starts_).subspan(before);
    SortBy(starts, &FlowChannel::Start::time);  // a client's start may have replaced an earlier answer
    channel.starts = {std::ranges::lower_bound(starts, SpanStart(span), {}, &FlowChannel::Start::time),
                      starts.end()};
    if (carry == nullptr) continue;
    for (const Item& item : items) {
      const FlowChannel::Start& start = item.start;
      // A list has no room for an earlier time, so such a start is moved up.
      const Micros moved = std::max<Micros>(end - kSameStart - start.time, 0);
      if (start.time < SpanStart(span) || (moved > 0 && !LastsUntil(start, end))) continue;
      carry->Add({channel.client, channel.server, start.client_port, channel.server_port}, channel.direction,
                 start.time + moved - end,
                 start.duration_us - (start.duration_us < kOnlyAnswered ? moved : 0), item.marks);
    }
  }
  std::erase_if(channels_,
                [](const Channel& channel) { return channel.starts.empty() && !channel.answered; });
  return channels_;
}

}  // namespace ripplemap::netflow
