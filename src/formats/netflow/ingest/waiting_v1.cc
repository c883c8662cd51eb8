#include "formats/netflow/ingest/waiting_v1.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <limits>
#include <map>

#include "plumbing/base/file.h"
#include "proto/waiting.pb.h"

namespace ripplemap::netflow {
namespace {

// Comes before each pb::WaitingRecords.
struct Frame {
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};

// A piece's IPv6 pairs are numbered through all its entries, so those are joined.
struct Joined {
  std::string starts;
  std::string v6_pairs;
  std::vector<ActiveRecord> active;
  std::vector<RefusedRecord> refused;
  bool untimed = false;
};

Endpoints EndsOf(const pb::WaitingRecords::Flow& flow) {
  Endpoints ends;
  flow.ends().copy(reinterpret_cast<char*>(&ends), sizeof ends);
  return ends;
}

void Join(const pb::WaitingRecords& entry, Joined& piece) {
  piece.starts += entry.starts();
  piece.v6_pairs += entry.v6_pairs();
  for (const pb::WaitingRecords::Flow& flow : entry.active()) {
    piece.active.push_back({EndsOf(flow),
                            static_cast<Direction>(flow.direction()),
                            flow.udp(),
                            {.client = flow.client_sent(), .server = flow.server_sent()}});
  }
  for (const pb::WaitingRecords::Flow& flow : entry.refused())
    piece.refused.push_back({EndsOf(flow), static_cast<uint16_t>(flow.direction()), 0, 0, flow.start()});
  piece.untimed = entry.untimed();
}

// Leaves in `content` what it could not read.
std::map<std::string, Joined> JoinByHost(std::string_view& content) {
  std::map<std::string, Joined> pieces;
  for (Frame frame; content.size() >= sizeof frame; content.remove_prefix(frame.bytes)) {
    std::memcpy(&frame, content.data(), sizeof frame);
    content.remove_prefix(sizeof frame);
    pb::WaitingRecords entry;
    if (frame.bytes > content.size() || XXH3_64bits(content.data(), frame.bytes) != frame.checksum ||
        !entry.ParseFromArray(content.data(), frame.bytes))
      break;
    if (entry.first()) pieces[entry.host()] = {};
    if (const auto piece = pieces.find(entry.host()); piece != pieces.end()) Join(entry, piece->second);
  }
  return pieces;
}

}  // namespace

size_t ReadFirstWaitingFormat(const std::filesystem::path& file,
                              const std::function<void(const PieceId&, const News&, bool untimed)>& visit) {
  const std::pair<std::string, std::string> name = absl::StrSplit(file.stem().string(), '-');
  SpanId span = 0;
  uint64_t run = 0;
  if (!absl::SimpleAtoi(name.first, &span) || !absl::SimpleHexAtoi(name.second, &run))
    throw Error("{}: expected the name SPAN-RUN", file.native());
  const std::string content = ReadFile(file, std::numeric_limits<size_t>::max() / 2);
  std::string_view rest = content;
  for (const auto& [host, piece] : JoinByHost(rest)) {
    visit({span, host, run},
          {piece.starts, piece.v6_pairs, ArrayBytes(piece.active), ArrayBytes(piece.refused)}, piece.untimed);
  }
  return rest.size();
}

}  // namespace ripplemap::netflow
