#include "roles/collector/exports/upgrade/old_exports.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>
#include <numeric>

#include "formats/netflow/ingest/piece.h"
#include "formats/records/coarse_starts.h"
#include "formats/records/export_boot.h"
#include "formats/records/retraction.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/list_folder.h"
#include "proto/waiting.pb.h"

namespace ripplemap::netflow {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBytesBetweenWaits = 32 * kMebibyte;

// The layouts, in the machine's byte order.
struct [[gnu::packed]] OldStart {
  uint64_t addresses;  // the server's IPv4 address above the client's, or the place of an IPv6 pair
  uint16_t client_port;
  uint16_t server_port;
  uint32_t duration_us;
  uint32_t direction : 2;
  uint32_t v6 : 1;
  uint32_t offset : 23;  // from kSameStart before the span
  uint32_t answered : 1;
  uint32_t may_be_tail : 1;
  uint32_t watcher : 4;
};
struct OldActive {
  Endpoints ends;
  uint8_t direction, udp, client_sent, server_sent;
};
struct OldRefused {
  Endpoints ends;
  uint16_t direction;
  uint8_t marks;
  uint8_t watcher;
  Micros start;
};
// Begins each entry of the formats v2 and v3, which differ only in that v2 has fewer flags and marks.
struct Frame {
  static constexpr uint32_t kUntimed = 1;  // each of its starts is among the open connections too
  static constexpr uint32_t kStored = 2;   // the entry only says that its piece is stored
  static constexpr uint32_t kShowsAnswers = 4;

  uint64_t checksum;  // of the rest of the entry
  uint64_t position;  // among the bytes of all the log's files
  SpanId span;
  uint64_t boot;
  uint64_t first;  // the position of its piece's first entry, unless it is that
  uint64_t unused_last, unused_last_bytes;
  uint64_t bytes_before;
  uint64_t unused_records;
  std::array<uint32_t, 5> lengths;  // of the host's name, and of the members of Parts
  uint32_t flags;
};
struct Undecided {
  Address exporter;
  Flow flow;
};
static_assert(sizeof(OldStart) == 20 && sizeof(OldActive) == 40 && sizeof(OldRefused) == 48 &&
              sizeof(Frame) == 96 && sizeof(Undecided) == 168);

// The bytes of arrays of OldStart, of pairs of addresses, of OldActive and of OldRefused.
using Parts = std::array<std::string_view, 4>;

template <typename Item>
std::vector<Item> ItemsOf(std::string_view bytes) {
  std::vector<Item> items(bytes.size() / sizeof(Item));
  bytes.copy(reinterpret_cast<char*>(items.data()), items.size() * sizeof(Item));
  return items;
}

Direction DirectionOf(unsigned number) { return static_cast<Direction>(std::min(number, 2U)); }

void AddParts(const Parts& parts, SpanRecords& records) {
  const auto pairs = ItemsOf<std::array<Address, 2>>(parts[1]);
  for (const OldStart& start : ItemsOf<OldStart>(parts[0])) {
    const uint64_t addresses = start.addresses;
    if (start.v6 && addresses >= pairs.size()) continue;
    const auto [client, server] =
        start.v6 ? pairs[addresses]
                 : std::array{Address::FromV4(addresses), Address::FromV4(addresses >> 32)};
    records.starts.Add({client, server, start.client_port, start.server_port}, DirectionOf(start.direction),
                       std::min<Micros>(Micros{start.offset} - kSameStart, kSpanLength - 1),
                       start.duration_us,
                       {static_cast<uint8_t>(start.watcher), start.answered != 0, start.may_be_tail != 0});
  }
  for (const OldActive& one : ItemsOf<OldActive>(parts[2])) {
    records.active.push_back(
        {one.ends, DirectionOf(one.direction), one.udp != 0, {one.client_sent != 0, one.server_sent != 0}});
  }
  for (const OldRefused& one : ItemsOf<OldRefused>(parts[3])) {
    records.refused.push_back({one.ends, DirectionOf(one.direction), one.marks,
                               static_cast<uint8_t>(one.watcher % StartMarks::kWatchers),
                               std::clamp<Micros>(one.start, 0, SpanStart(kMaxSpan))});
  }
}

// A piece that was never stored. A log may be far larger than memory, so its records are read when needed.
struct OldPiece {
  PieceId id;
  uint32_t flags = 0;
  std::vector<std::function<void(SpanRecords&)>> readers;

  SpanRecords Read() const {
    SpanRecords records;
    for (const auto& reader : readers) reader(records);
    if ((flags & Frame::kUntimed) == 0) return records;
    absl::flat_hash_set<Endpoints> started;
    records.starts.ForEach([&](const Endpoints& ends, Direction, Micros) { started.insert(ends); });
    std::erase_if(records.active,
                  [&](const ActiveRecord& one) { return !one.udp && started.contains(one.ends); });
    return records;
  }
};

struct OldLog {
  std::map<uint64_t, OldPiece> pieces;  // by the position of their first entry
  std::vector<OldPiece> of_v1;
  uint64_t damaged_bytes = 0;
};

std::string ReadWhole(const fs::path& file) { return ReadFile(file, std::numeric_limits<size_t>::max() / 2); }

// After damage it looks for the next entry whose position and checksum fit.
void ScanV3(const fs::path& path, uint64_t position, OldLog& log) {
  const std::string content = ReadWhole(path);
  for (std::string_view rest = content; !rest.empty();) {
    const uint64_t offset = content.size() - rest.size();
    Frame frame{};
    rest.copy(reinterpret_cast<char*>(&frame), sizeof frame);
    const uint64_t bytes =
        std::accumulate(frame.lengths.begin(), frame.lengths.end(), uint64_t{sizeof frame});
    if (frame.position != position + offset || bytes > rest.size() ||
        frame.checksum != XXH3_64bits(&rest[sizeof frame.checksum], bytes - sizeof frame.checksum)) {
      ++log.damaged_bytes;
      rest.remove_prefix(1);
      continue;
    }
    const uint64_t first = frame.bytes_before == 0 ? frame.position : frame.first;
    OldPiece& piece = log.pieces[first];
    piece.id = {frame.span, std::string(rest.substr(sizeof frame, frame.lengths[0])), frame.boot};
    piece.flags = frame.flags;
    piece.readers.emplace_back([path, offset, bytes, lengths = frame.lengths](SpanRecords& records) {
      std::string entry(bytes, '\0');
      const Descriptor file = OpenFile(path, O_RDONLY);
      const ssize_t count = pread(file.get(), entry.data(), bytes, static_cast<off_t>(offset));
      if (std::cmp_not_equal(CheckSystem(count, path.native()), bytes))
        throw Error("{} has shrunk", path.native());
      Parts parts;
      for (size_t i = 0, at = sizeof(Frame) + lengths[0]; i < parts.size(); at += lengths[++i])
        parts[i] = std::string_view(entry).substr(at, lengths[i + 1]);
      AddParts(parts, records);
    });
    if ((frame.flags & Frame::kStored) != 0) log.pieces.erase(first);
    rest.remove_prefix(bytes);
  }
}

// Each entry is a length and a checksum, and then a WaitingRecords. A piece's IPv6 pairs are numbered through
// all its entries. 0.3.1 kept all these records in memory too.
void ScanV1(const fs::path& path, OldLog& log) {
  const std::pair<std::string, std::string> name = absl::StrSplit(path.stem().string(), '-');
  PieceId id;
  if (!absl::SimpleAtoi(name.first, &id.span) || !absl::SimpleHexAtoi(name.second, &id.boot))
    throw Error("{}: expected the name SPAN-RUN", path.native());
  const std::string content = ReadWhole(path);
  std::map<std::string, pb::WaitingRecords> hosts;
  std::string_view rest = content;
  for (std::array<uint64_t, 2> frame{}; rest.size() >= sizeof frame; rest.remove_prefix(frame[0])) {
    std::memcpy(frame.data(), rest.data(), sizeof frame);
    rest.remove_prefix(sizeof frame);
    pb::WaitingRecords entry;
    if (frame[0] > rest.size() || XXH3_64bits(rest.data(), frame[0]) != frame[1] ||
        !entry.ParseFromArray(rest.data(), static_cast<int>(frame[0])))
      break;
    if (entry.first()) hosts[entry.host()].Clear();
    const auto all = hosts.find(entry.host());
    if (all == hosts.end()) continue;
    entry.mutable_starts()->insert(0, all->second.starts());
    entry.mutable_v6_pairs()->insert(0, all->second.v6_pairs());
    all->second.MergeFrom(entry);
  }
  log.damaged_bytes += rest.size();
  for (auto& entry : hosts) {
    const uint32_t flags = entry.second.untimed() ? Frame::kUntimed : 0;
    const auto read = [all = std::move(entry.second)](SpanRecords& records) {
      const auto ends_of = [](const pb::WaitingRecords::Flow& flow) {
        Endpoints ends;
        flow.ends().copy(reinterpret_cast<char*>(&ends), sizeof ends);
        return ends;
      };
      AddParts({all.starts(), all.v6_pairs()}, records);
      for (const pb::WaitingRecords::Flow& flow : all.active()) {
        records.active.push_back({ends_of(flow),
                                  DirectionOf(flow.direction()),
                                  flow.udp(),
                                  {flow.client_sent(), flow.server_sent()}});
      }
      for (const pb::WaitingRecords::Flow& flow : all.refused()) {
        records.refused.push_back({ends_of(flow), DirectionOf(flow.direction()), 0, 0,
                                   std::clamp<Micros>(flow.start(), 0, SpanStart(kMaxSpan))});
      }
    };
    log.of_v1.push_back({{id.span, entry.first, id.boot}, flags, {read}});
  }
}

// Empty if the folder is absent. The paths are in order.
std::vector<fs::path> PathsIn(const fs::path& folder) {
  std::error_code error;
  const std::vector<fs::directory_entry> entries = ListFolder(folder, error);
  if (error && error != std::errc::no_such_file_or_directory)
    throw Error("{}: {}", folder.native(), error.message());
  std::vector<fs::path> paths(entries.begin(), entries.end());
  std::ranges::sort(paths);
  return paths;
}

// A peer may still run, and seal the same spans itself. So the pieces of a copy get no seal. Returns how many
// records damage has cost, at most.
uint64_t StoreLog(const fs::path& folder, bool is_copy, const PieceWriter::Sink& sink,
                  const std::function<void()>& await_stored) {
  OldLog log;
  for (const fs::path& file : PathsIn(folder)) {
    uint64_t position = 0;
    if (file.extension() == ".v1") ScanV1(file, log);
    if ((file.extension() == ".v2" || file.extension() == ".v3") &&
        absl::SimpleAtoi(file.stem().string(), &position))
      ScanV3(file, position, log);
  }
  std::vector<OldPiece> pieces = std::move(log.of_v1);
  for (auto& [first, piece] : log.pieces) pieces.push_back(std::move(piece));
  std::ranges::sort(pieces, {},
                    [](const OldPiece& one) { return std::tie(one.id.host, one.id.boot, one.id.span); });

  const Attempts unknown;
  OpenPiece sealer;
  Carry carry;
  size_t unstored = 0;
  for (size_t i = 0; i < pieces.size(); ++i) {
    PieceId id = pieces[i].id;
    if (id.span < 0 || id.span >= kMaxSpan)
      throw Error("{}: an entry's span is out of range", folder.native());
    const bool goes_on = i + 1 < pieces.size() && pieces[i + 1].id == PieceId{id.span + 1, id.host, id.boot};
    const std::array records = {pieces[i].Read(), goes_on ? pieces[i + 1].Read() : SpanRecords()};
    // Some of the piece's batches may have been stored, so this is another piece.
    const bool retracts = id.boot == kRetractionBoot;
    if (!retracts) id.boot = WithBitsOf(id.boot, kBitsOfShare, RandomBoot());
    PieceWriter writer(id, Source::kExporter,
                       MarkingCoarseStarts((pieces[i].flags & Frame::kUntimed) != 0, sink));
    const OpenPiece::Marks marks = {.incomplete = true,
                                    .preview = is_copy && !retracts,
                                    .shows_answers = (pieces[i].flags & Frame::kShowsAnswers) != 0};
    sealer.Seal(id.span, records, marks, {unknown, 0}, carry, writer);
    if (!goes_on) carry = {};
    if ((unstored += records[0].bytes()) < kBytesBetweenWaits) continue;
    await_stored();
    unstored = 0;
  }
  await_stored();
  return (log.damaged_bytes + sizeof(OldStart) - 1) / sizeof(OldStart);
}

void Remove(const fs::path& path) {
  if (std::error_code error; fs::remove_all(path, error), error)
    throw Error("{}: {}", path.native(), error.message());
}

}  // namespace

void StoreOldExports(const fs::path& data_dir, Drops& drops, const PieceWriter::Sink& sink,
                     const std::function<void()>& await_stored) {
  const fs::path own = data_dir / "exporters" / "waiting";
  const fs::path copies = data_dir / "flows" / "copies";
  drops.Add(Drop::kDamagedLog, StoreLog(own, /*is_copy=*/false, sink, await_stored));
  Remove(own);
  Remove(data_dir / "exporters" / "waiting.tally");
  for (const fs::path& copy : PathsIn(copies)) {
    StoreLog(copy / "waiting", /*is_copy=*/true, sink, await_stored);
    Remove(copy);
  }
  Remove(copies);
}

fs::path TakeInUndecided(const fs::path& folder, const std::vector<Address>& exporters, Intake& intake,
                         Drops& drops, Micros now) {
  const DurableFile file(folder / "undecided.v1");
  try {
    const std::optional<std::string> content = file.Load();
    if (!content) return {};
    for (Undecided& one : ItemsOf<Undecided>(*content)) {
      one.flow.counted = one.flow.reverse_counted = Counted::kUnknown;  // their bytes were padding
      one.flow.waited = true;
      const size_t exporter = std::ranges::find(exporters, one.exporter) - exporters.begin();
      if (exporter < exporters.size()) intake.Add(exporter, one.flow, now);
      drops.Add(Drop::kCrash, exporter < exporters.size() ? 0 : 1);
    }
  } catch (const Damaged&) {
    drops.Add(Drop::kGapAtCrash, 1);
  }
  return file.path();
}

}  // namespace ripplemap::netflow
