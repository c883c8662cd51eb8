#include "formats/records/channel_table.h"

#include <algorithm>
#include <array>
#include <utility>

#include "formats/records/coin_codes.h"
#include "formats/records/packed.h"
#include "formats/records/routes.h"

namespace ripplemap {
namespace {

constexpr uint8_t kInboundTag = 1;
constexpr uint8_t kUdpTag = 2;
constexpr size_t kPorts = 65536;
// The table ends with this byte and its marks, even if it has no channel. Releases up to 0.4.0 wrote no such
// part. Version 1 has only the marks of outbound requests. Version 2 has those of all requests, and after
// each channel's its margins.
constexpr char kMarksVersion = 2;
constexpr int kTurnBits = 2;

// The packed columns, in their stored order. All differences wrap, so any value survives.
enum Packed : uint8_t {
  kShapes,       // for each channel: see PutChannel
  kPortSteps,    // for each of a channel's connections
  kTimeSteps,    // for each message, from the one before in its list
  kConnections,  // for each message: how far its connection is from the first that its list has not reached
  kFirstNames,   // for a connection's first message in a list
  kNameSteps,    // for its later ones. For TCP this is the size of the message before
  kTrialSteps,   // for each trial: 1 + how many messages it skips, or 0 if its message is not listed
  kTrialTimes,   // for those not listed, as steps from the trial before
  kTrialNames,   // for those not listed
  kCoins,        // for each trial
  kHeld,         // for each mark
  kPackedColumns,
};

Route RouteOf(const ChannelRecord& channel) {
  return {.client = channel.client,
          .server = channel.server,
          .server_port = channel.server_port,
          .tag = static_cast<uint8_t>((channel.inbound ? kInboundTag : 0) | (channel.udp ? kUdpTag : 0))};
}

// The messages that a channel's trials were made on.
const std::vector<Message>& Incoming(const ChannelRecord& channel) {
  return channel.inbound ? channel.requests : channel.replies;
}

// One connection, as the list being coded has seen it.
struct ConnectionState {
  uint32_t name = 0;
  uint16_t port = 0;
  uint16_t list = 0;  // the last in which it had a message: 1 for requests, 2 for replies
};

class ChannelWriter {
 public:
  void PutChannel(const ChannelRecord& channel) {
    connections_.clear();
    PutMessages(channel.requests, 1);
    PutMessages(channel.replies, 2);
    PutTrials(channel);
    for (const Message& request : channel.requests)
      marks_.Put(request.handshake_us << kTurnBits | static_cast<uint32_t>(request.turn));
    for (const uint32_t value : {channel.doubtful, channel.pings, channel.redirected ? 1U : 0U})
      marks_.Put(value);
    const auto requests = static_cast<uint32_t>(channel.requests.size());
    for (const size_t value : {size_t{requests}, channel.replies.size(), channel.trials.size(),
                               connections_.size(), size_t{channel.owner}}) {
      columns_[kShapes].Put(value);
    }
    left_out_.push_back(channel.request_count - requests);
    extra_turns_.push_back(channel.extra_turns);
    until_.push_back(static_cast<uint32_t>(channel.recorded_until));
  }

  std::string Finish(std::span<const Route> routes) && {
    std::string packed;
    Column lengths;
    for (PackedWriter& column : columns_) {
      const std::string bytes = std::move(column).Finish();
      lengths.push_back(bytes.size());
      packed += bytes;
    }
    ColumnWriter out;
    PutRoutes(routes, out);
    out.Put(left_out_);
    out.Put(extra_turns_);
    out.Put(until_);
    coins_.Put(out);
    out.Put(lengths);
    return std::move(out).Finish() + packed + kMarksVersion + std::move(marks_).Finish();
  }

 private:
  // Connections are numbered in the order of their first message.
  int PlaceOf(uint16_t port) {
    uint16_t& place = places_[port];
    if (place < connections_.size() && connections_[place].port == port) return place;
    columns_[kPortSteps].Put(
        static_cast<uint16_t>(port - (connections_.empty() ? 0 : connections_.back().port)));
    place = connections_.size();
    connections_.push_back({.port = port});
    return place;
  }

  void PutMessages(const std::vector<Message>& messages, uint16_t list) {
    uint32_t time = 0;
    int reached = 0;
    for (const Message& message : messages) {
      columns_[kTimeSteps].Put(static_cast<uint32_t>(message.at) - std::exchange(time, message.at));
      const int place = PlaceOf(message.connection);
      columns_[kConnections].Put(Zigzag(place - reached));
      reached = std::max(reached, place + 1);
      ConnectionState& connection = connections_[place];
      if (std::exchange(connection.list, list) == list) {
        columns_[kNameSteps].Put(message.name - connection.name);
      } else {
        columns_[kFirstNames].Put(message.name);
      }
      connection.name = message.name;
    }
  }

  void PutTrials(const ChannelRecord& channel) {
    const std::vector<Message>& messages = Incoming(channel);
    auto next = messages.begin();
    auto found = next;
    uint32_t time = 0;
    for (const Trial& trial : channel.trials) {
      while (found != messages.end() && found->at < trial.at) ++found;
      while (found != messages.end() && found->at == trial.at && found->name != trial.name) ++found;
      if (found != messages.end() && found->at == trial.at) {
        columns_[kTrialSteps].Put(1 + (found - next));
        next = ++found;
      } else {
        columns_[kTrialSteps].Put(0);
        columns_[kTrialTimes].Put(static_cast<uint32_t>(trial.at) - time);
        columns_[kTrialNames].Put(trial.name);
      }
      time = trial.at;
      columns_[kCoins].Put(coins_.Encode(trial.coin));
      if (trial.coin.flipped() && trial.coin.marked) columns_[kHeld].Put(trial.coin.held_us);
    }
  }

  std::array<PackedWriter, kPackedColumns> columns_;
  PackedWriter marks_;
  Column left_out_;
  Column extra_turns_;
  Column until_;
  CoinCodes coins_;
  std::vector<ConnectionState> connections_;
  std::vector<uint16_t> places_ = std::vector<uint16_t>(kPorts);  // by port; only a hint
};

// 0 if there are none.
int VersionOfMarks(std::string_view rest) {
  if (rest.empty()) return 0;
  if (rest[0] < 1 || rest[0] > kMarksVersion) throw Error("a batch has marks of an unknown version");
  return rest[0];
}

class ChannelReader {
 public:
  // `in` has been read as far as the coins.
  ChannelReader(ColumnReader& in, size_t messages) : coins_(in, messages), messages_left_(messages) {
    const Column lengths = in.Get(kPackedColumns);
    std::string_view rest = in.Rest();
    for (size_t i = 0; i < kPackedColumns; ++i) columns_[i] = PackedReader(TakeBytes(rest, lengths[i]));
    marks_version_ = VersionOfMarks(rest);
    if (marks_version_ > 0) marks_ = PackedReader(rest.substr(1));
  }

  void GetChannel(ChannelRecord& channel) {
    channel.requests.resize(GetSize());
    channel.replies.resize(GetSize());
    channel.trials.resize(GetSize());
    const uint32_t connections = columns_[kShapes].Get();
    channel.owner = columns_[kShapes].Get();
    if (connections > MessageCount(channel)) throw Error("a batch has connections with no messages");
    connections_.resize(connections);
    uint16_t port = 0;
    for (ConnectionState& connection : connections_) {
      port += columns_[kPortSteps].Get();
      connection = {.port = port};
    }
    GetMessages(channel.requests, 1);
    GetMessages(channel.replies, 2);
    GetTrials(channel);
    if (marks_version_ < (channel.inbound ? 2 : 1)) return;
    for (Message& request : channel.requests) {
      const uint32_t mark = marks_.Get();
      request.handshake_us = mark >> kTurnBits;
      request.turn = static_cast<TurnKind>(mark % (1 << kTurnBits));
    }
    if (marks_version_ >= 2) GetMargins(channel);
  }

  void GetWithoutMessages(ChannelRecord& channel) {
    channel.request_count = GetSize();
    channel.replies.resize(GetSize() > 0 && channel.udp ? 1 : 0);
    channel.trials.resize(GetSize());
    columns_[kShapes].Get();  // its connections
    channel.owner = columns_[kShapes].Get();
    for (Trial& trial : channel.trials) trial.coin = GetCoin();
    if (marks_version_ < 2) return;
    for (uint32_t i = 0; i < channel.request_count; ++i) marks_.Get();
    GetMargins(channel);
  }

  void GetOutline(ChannelRecord& channel) {
    channel.request_count = GetSize();
    channel.replies.resize(std::min<size_t>(GetSize(), 1));
    GetSize();                // of its trials
    columns_[kShapes].Get();  // its connections
    channel.owner = columns_[kShapes].Get();
  }

  bool has_marks() const { return marks_version_ > 0; }
  size_t messages_left() const { return messages_left_; }

 private:
  size_t GetSize() {
    const uint32_t size = columns_[kShapes].Get();
    if (size > messages_left_) throw Error("a batch has more messages than its header says");
    messages_left_ -= size;
    return size;
  }

  void GetMargins(ChannelRecord& channel) {
    channel.doubtful = marks_.Get();
    channel.pings = marks_.Get();
    channel.redirected = marks_.Get() != 0;
  }

  Coin GetCoin() {
    Coin coin = coins_.Decode(columns_[kCoins].Get());
    if (coin.marked) coin.held_us = columns_[kHeld].Get();
    return coin;
  }

  void GetMessages(std::vector<Message>& messages, uint16_t list) {
    const std::span connections(connections_);
    uint32_t time = 0;
    uint32_t reached = 0;
    for (Message& message : messages) {
      time += columns_[kTimeSteps].Get();
      const uint32_t place = reached + Unzigzag(columns_[kConnections].Get());
      if (place >= connections.size()) throw Error("a batch has a message on no connection");
      reached = std::max(reached, place + 1);
      ConnectionState& connection = connections[place];
      const bool seen = std::exchange(connection.list, list) == list;
      connection.name = seen ? connection.name + columns_[kNameSteps].Get() : columns_[kFirstNames].Get();
      message = {.at = static_cast<Offset>(time), .name = connection.name, .connection = connection.port};
    }
  }

  void GetTrials(ChannelRecord& channel) {
    const std::vector<Message>& messages = Incoming(channel);
    size_t next = 0;
    uint32_t time = 0;
    for (Trial& trial : channel.trials) {
      if (const uint32_t step = columns_[kTrialSteps].Get(); step != 0) {
        next += step;
        if (next > messages.size()) throw Error("a batch has a trial on no message");
        time = messages[next - 1].at;
        trial.name = messages[next - 1].name;
      } else {
        time += columns_[kTrialTimes].Get();
        trial.name = columns_[kTrialNames].Get();
      }
      trial.at = static_cast<Offset>(time);
      trial.coin = GetCoin();
    }
  }

  CoinCodes coins_;
  size_t messages_left_;
  std::array<PackedReader, kPackedColumns> columns_;
  int marks_version_ = 0;
  PackedReader marks_;
  std::vector<ConnectionState> connections_;
};

ChannelTable ReadChannels(std::string_view bytes, size_t count, size_t messages,
                          void (ChannelReader::*get)(ChannelRecord&)) {
  std::vector<ChannelRecord> channels(count);
  if (count == 0) return {.has_marks = VersionOfMarks(bytes) > 0};
  ColumnReader in(bytes);
  const std::vector<Route> routes = GetRoutes(in, count);
  if (routes.size() != count) throw Error("a batch has fewer channels than its header says");
  const Column left_out = in.Get(count);
  const Column extra_turns = in.Get(count);
  const Column until = in.Get(count);
  ChannelReader reader(in, messages);
  for (size_t i = 0; i < count; ++i) {
    if (routes[i].tag > (kInboundTag | kUdpTag)) throw Error("a batch has a channel of unknown kind");
    ChannelRecord& channel = channels[i];
    channel.client = routes[i].client;
    channel.server = routes[i].server;
    channel.server_port = routes[i].server_port;
    channel.inbound = (routes[i].tag & kInboundTag) != 0;
    channel.udp = (routes[i].tag & kUdpTag) != 0;
    channel.recorded_until = static_cast<Offset>(until[i]);
    channel.doubtful = UINT32_MAX;  // unless its marks tell
    (reader.*get)(channel);
    channel.request_count += channel.requests.size() + left_out[i];
    channel.extra_turns = std::min<uint64_t>(extra_turns[i], channel.request_count);
    channel.doubtful = std::min(channel.doubtful, channel.request_count - channel.extra_turns);
  }
  if (reader.messages_left() != 0) throw Error("a batch has fewer messages than its header says");
  return {std::move(channels), reader.has_marks()};
}

}  // namespace

std::string EncodeChannels(std::span<const ChannelRecord> channels) {
  if (channels.empty()) return {kMarksVersion};
  std::vector<const ChannelRecord*> sorted;
  for (const ChannelRecord& channel : channels) sorted.push_back(&channel);
  std::ranges::stable_sort(sorted, {},
                           [](const ChannelRecord* channel) { return RouteOf(*channel).SortKey(); });
  std::vector<Route> routes;
  ChannelWriter writer;
  for (const ChannelRecord* channel : sorted) {
    routes.push_back(RouteOf(*channel));
    writer.PutChannel(*channel);
  }
  return std::move(writer).Finish(routes);
}

ChannelTable DecodeChannels(std::string_view bytes, size_t count, size_t messages) {
  return ReadChannels(bytes, count, messages, &ChannelReader::GetChannel);
}

ChannelTable OutlineChannels(std::string_view bytes, size_t count, size_t messages) {
  return ReadChannels(bytes, count, messages, &ChannelReader::GetOutline);
}

ChannelTable DecodeWithoutMessages(std::string_view bytes, size_t count, size_t messages) {
  return ReadChannels(bytes, count, messages, &ChannelReader::GetWithoutMessages);
}

}  // namespace ripplemap
