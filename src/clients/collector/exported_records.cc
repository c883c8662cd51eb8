#include "clients/collector/exported_records.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "formats/records/export_boot.h"
#include "formats/records/unanswered.h"

namespace ripplemap {
namespace {

constexpr Micros kNoStart = std::numeric_limits<Micros>::min() / 2;
constexpr Micros kAnyTime = std::numeric_limits<Micros>::max() / 2;

using Sighting = std::tuple<Endpoints, Direction, bool, Micros>;  // whether it is UDP, and its start

// The connections that are kept. Within a piece each record is of a connection of its own, so each of these
// stands for at most one record of each piece.
class Connections {
 public:
  // Whether the record is of one whose start is this near, or unknown if any start will do.
  bool Claim(size_t piece, const Sighting& record, Micros within) {
    const Micros start = std::get<Micros>(record);
    if (within != kAnyTime) return Claim(piece, record, start - within, start + within);
    return Claim(piece, record, kNoStart, start == kNoStart ? kAnyTime : kNoStart);
  }
  void Add(size_t piece, const Sighting& record) { pieces_.emplace(record, std::vector{piece}); }

 private:
  bool Claim(size_t piece, Sighting record, Micros earliest, Micros latest) {
    std::get<Micros>(record) = earliest;
    auto next = pieces_.lower_bound(record);
    std::get<Micros>(record) = latest;
    for (; next != pieces_.end() && next->first <= record; ++next) {
      if (std::ranges::count(next->second, piece) > 0) continue;
      next->second.push_back(piece);
      return true;
    }
    return false;
  }

  std::multimap<Sighting, std::vector<size_t>> pieces_;  // that have each
};

// For counts that don't tell their connections apart. They add up over one collector's pieces, and the
// collector with the most decides.
class BareCounts {
 public:
  void NoteGiven(const CensusRecord& record) { Of(record, record.doubt).given += record.count; }

  // How many of its connections are not given yet.
  uint32_t CountNew(const CensusRecord& record, uint64_t boot) {
    const uint64_t log = boot & kBitsOfLog;
    Counts& counts = Of(record, record.doubt);
    uint32_t& share = counts.of_share[boot & kBitsOfShare];
    if (record.count > share) counts.of_log[log] += record.count - std::exchange(share, record.count);
    int64_t more = counts.of_log[log] - counts.given;
    if (record.doubt != Doubt::kConfirmed) {  // another collector may have confirmed the same ones
      Counts& confirmed = Of(record, Doubt::kConfirmed);
      more -= confirmed.given - confirmed.of_log[log];
    }
    return std::clamp<int64_t>(more, 0, record.count);
  }

 private:
  struct Counts {
    std::map<uint64_t, uint32_t> of_share;
    std::map<uint64_t, int64_t> of_log;
    int64_t given = 0;
  };

  Counts& Of(const CensusRecord& record, Doubt doubt) {
    CensusRecord channel = {record.client, record.server, record.server_port, record.direction, record.udp};
    channel.doubt = doubt;
    return channels_[channel];
  }

  std::map<CensusRecord, Counts> channels_;
};

void KeepNewFlows(size_t piece, std::vector<Batch>& batches, Connections& kept) {
  const auto sighting = [](const FlowRecord& flow) {
    return Sighting(flow.ends, flow.direction, false, flow.start);
  };
  for (const Micros within : {Micros{0}, kSameStart}) {
    for (Batch& batch : batches) {
      std::erase_if(batch.flows,
                    [&](const FlowRecord& flow) { return kept.Claim(piece, sighting(flow), within); });
    }
  }
  for (const Batch& batch : batches) {
    for (const FlowRecord& flow : batch.flows) kept.Add(piece, sighting(flow));
  }
}

void KeepNewConnections(size_t piece, SpanId span, CensusRecord& record, Connections& kept) {
  const auto sighting = [&](const CountedConnection& one) {
    return Sighting(
        {record.client, record.server, one.client_port, record.server_port}, record.direction, record.udp,
        one.start_ms == CountedConnection::kNoStart ? kNoStart
                                                    : SpanStart(span) + one.start_ms * kMillisecond);
  };
  for (const Micros within : {kMillisecond, kSameStart, kAnyTime}) {
    std::erase_if(record.connections,
                  [&](const CountedConnection& one) { return kept.Claim(piece, sighting(one), within); });
  }
  for (const CountedConnection& one : record.connections) kept.Add(piece, sighting(one));
  record.count = record.connections.size();
}

void KeepNewCounts(std::span<std::vector<Batch>> pieces, Connections& kept) {
  struct Count {
    size_t piece;
    const PieceId* id;
    CensusRecord* record;
  };
  std::vector<Count> counts;
  for (size_t piece = 0; piece < pieces.size(); ++piece) {
    for (Batch& batch : pieces[piece]) {
      for (CensusRecord& record : batch.census) {
        if (record.count > 0) counts.push_back({piece, &batch.header.piece, &record});
      }
    }
  }
  std::ranges::stable_sort(counts, {}, [](const Count& count) {
    const CensusRecord& record = *count.record;
    return std::tuple(record.connections.empty(), record.doubt != Doubt::kConfirmed, !record.answered);
  });
  BareCounts bare;
  for (const Count& count : counts) {
    CensusRecord& record = *count.record;
    if (record.connections.empty()) {
      record.count = bare.CountNew(record, count.id->boot);
    } else {
      KeepNewConnections(count.piece, count.id->span, record, kept);
    }
    bare.NoteGiven(record);
    if (record.count == 0) record.doubt = Doubt::kConfirmed;  // or it would pass for a mark
  }
}

}  // namespace

void KeepEachRecordOnce(std::span<std::vector<Batch>> pieces) {
  if (pieces.size() < 2) return;
  Connections kept;
  for (size_t piece = 0; piece < pieces.size(); ++piece) KeepNewFlows(piece, pieces[piece], kept);
  KeepNewCounts(pieces, kept);
  bool first = true;
  for (std::vector<Batch>& batches : pieces) {
    if (batches.empty()) continue;
    bool any = std::exchange(first, false);
    for (Batch& batch : batches) {
      std::erase_if(batch.census, [](const CensusRecord& record) {
        return record.count == 0 && !Unanswered::IsMark(record);
      });
      any |= !batch.flows.empty() || !std::ranges::all_of(batch.census, Unanswered::IsMark);
    }
    if (!any) batches.clear();
  }
}

}  // namespace ripplemap
