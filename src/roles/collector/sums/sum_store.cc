#include "roles/collector/sums/sum_store.h"

#include <atomic>

#include "formats/records/intake_host.h"
#include "formats/sums/host_sum.h"
#include "plumbing/base/clock.h"
#include "plumbing/tasks/in_parallel.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

namespace icl = boost::icl;

constexpr size_t kQuestionThreads = 4;
constexpr size_t kReplyBytes = 1 << 20;

using StintKey = std::pair<std::string, uint64_t>;  // a host and a boot

StintKey KeyOf(const auto& named) { return {named.host(), named.boot()}; }

}  // namespace

class SumStore::Surveyor {
 public:
  Surveyor(SumStore& sums, const LogSizes& logs, SpanRun spans) : sums_(sums), logs_(logs), spans_(spans) {}

  void Visit(const SumBlock& block) {
    if (const std::optional<pb::Holdings> saved = sums_.Load(block, &logs_)) {
      for (const pb::Stint& stint : saved->stints())
        Note(stint, ReadSpans(stint.spans()), ReadSpans(stint.lossy_spans()));
      Note(saved->loose());
    } else if (block.length == 1) {
      Note(sums_.store_.List(block.first));
    } else {
      for (const SumBlock& part : block.Parts(logs_, spans_)) Visit(part);
    }
  }

  pb::Holdings Finish() && {
    for (const auto& [key, held] : stints_) {
      if (held.spans.empty()) continue;
      pb::Stint& stint = *holdings_.add_stints();
      stint.set_host(key.first);
      stint.set_boot(key.second);
      stint.set_source(held.source);
      WriteSpans(held.spans, *stint.mutable_spans());
      WriteSpans(held.lossy, *stint.mutable_lossy_spans());
    }
    return std::move(holdings_);
  }

 private:
  struct Held {
    uint32_t source = 0;
    SpanSet spans;
    SpanSet lossy;
  };

  template <typename Named>
  void Note(const Named& named, const SpanSet& spans, const SpanSet& lossy) {
    Held& held = stints_[KeyOf(named)];
    held.source = named.source();
    held.spans += spans & spans_;
    held.lossy += lossy & spans_;
  }

  void Note(const pb::Inventory& inventory) {
    for (const pb::Piece& piece : inventory.pieces()) {
      if (!icl::contains(spans_, piece.span())) continue;
      const SpanSet span(SpanRun(piece.span(), piece.span() + 1));
      if (std::cmp_equal(piece.sealed_batches(), piece.batches_size())) {
        Note(piece, span, piece.lossy() ? span : SpanSet());
      } else {
        *holdings_.mutable_loose()->add_pieces() = piece;
      }
    }
  }

  SumStore& sums_;
  const LogSizes& logs_;
  const SpanRun spans_;
  std::map<StintKey, Held> stints_;
  pb::Holdings holdings_;
};

// A piece never changes, so even an outdated file has true sums of the pieces that it names. Each stint takes
// the longest sums that have nothing unwanted, and reads batches for the rest.
class SumStore::Summer {
 public:
  struct Total {
    uint32_t source = 0;
    SpanSet wanted;  // and not yet found
    SpanSet uncounted;
    HostSum sum;
    bool abandoned = false;  // it is only counted from here on
    std::vector<std::pair<SpanId, uint32_t>> batches;
  };
  using Entry = std::pair<const StintKey, Total>;
  // Takes a sum that has outgrown the limits, on any of the threads. Returns whether the rest is wanted.
  using Spill = std::function<bool(const Entry&)>;

  Summer(SumStore& sums, const LogSizes& logs, size_t threads, Spill spill)
      : sums_(sums), logs_(logs), threads_(threads), spill_(std::move(spill)) {}

  std::map<StintKey, Total> Run(const pb::SumRequest& request) && {
    for (const pb::Stint& stint : request.stints()) {
      Total& total = totals_[KeyOf(stint)];
      total.source = stint.source();
      total.uncounted += ReadSpans(stint.spans());
      if (!stint.only_count()) total.wanted += ReadSpans(stint.spans());
    }
    for (const SumBlock& block : BlocksOf(SumBlock::kLongest, logs_, {0, kMaxSpan})) Visit(block);
    Pieces loose;
    for (const pb::Piece& piece : request.pieces()) {
      Entry& entry = *totals_.try_emplace(KeyOf(piece)).first;
      entry.second.source = piece.source();
      entry.second.batches.emplace_back(piece.span(), piece.batches_size());
      loose[&entry].push_back(&piece);
    }
    Read(loose);
    for (const auto& [key, total] : totals_) {
      if (!total.wanted.empty() || !total.uncounted.empty()) throw Gone(key.first);
    }
    return std::move(totals_);
  }

 private:
  using Pieces = std::map<Entry*, std::vector<const pb::Piece*>>;

  static Error Gone(const std::string& host) { return Error("a batch of {} is damaged or gone", host); }

  bool Needs(const SumBlock& block) const {
    return std::ranges::any_of(totals_, [&](const auto& entry) {
      return icl::intersects(entry.second.wanted, block.spans()) ||
             icl::intersects(entry.second.uncounted, block.spans());
    });
  }

  void Visit(const SumBlock& block) {
    if (!Needs(block)) return;
    if (const std::optional<pb::Holdings> saved = sums_.Load(block)) Take(*saved, block);
    if (!Needs(block)) return;
    if (block.length == 1) return Take(sums_.store_.List(block.first));
    for (const SumBlock& part : block.Parts(logs_, block.spans())) Visit(part);
  }

  static void Count(const pb::Stint& stint, const SpanSet& spans, Total& total) {
    const bool all = icl::contains(total.uncounted, spans);
    int place = 0;
    for (const SpanRun& run : spans) {
      for (SpanId span = run.lower(); span < run.upper(); ++span, ++place) {
        if (all || icl::contains(total.uncounted, span))
          total.batches.emplace_back(span, stint.batches(place));
      }
    }
    total.uncounted -= spans;
  }

  void Take(const pb::Holdings& saved, const SumBlock& block) {
    std::vector<std::pair<Entry*, const pb::Stint*>> jobs;
    for (const pb::Stint& stint : saved.stints()) {
      const auto found = totals_.find(KeyOf(stint));
      if (found == totals_.end()) continue;
      const SpanSet spans = ReadSpans(stint.spans());
      Count(stint, spans, found->second);
      if (!icl::contains(found->second.wanted, spans) || stint.sum().empty() ||
          HostSum::WeightOf(stint.sum()) > sums_.limits_.of_stint)
        continue;
      found->second.wanted -= spans;
      jobs.emplace_back(&*found, &stint);
    }
    ForEach(jobs.size(), [&](size_t i) {
      Grow(*jobs[i].first,
           [&](HostSum& sum) { sum.AddEncoded(jobs[i].second->sum(), block.spans().lower()); });
    });
  }

  // The only way by which a sum grows. One thread at a time for each entry.
  void Grow(Entry& entry, const std::function<void(HostSum&)>& add) {
    Total& total = entry.second;
    if (total.abandoned) return;
    const size_t before = total.sum.weight();
    add(total.sum);
    const size_t weight = total.sum.weight();
    const size_t in_all = weight_ += weight - before;
    if (weight <= sums_.limits_.of_stint && in_all <= sums_.limits_.in_all) return;
    total.abandoned = !spill_(entry);
    if (total.abandoned) total.wanted.clear();
    total.sum = {};
    weight_ -= weight;
  }

  void Take(const pb::Inventory& inventory) {
    Pieces pieces;
    for (const pb::Piece& piece : inventory.pieces()) {
      const auto found = totals_.find(KeyOf(piece));
      if (found == totals_.end() || std::cmp_not_equal(piece.sealed_batches(), piece.batches_size()))
        continue;
      Total& total = found->second;
      if (icl::contains(total.uncounted, piece.span()))
        total.batches.emplace_back(piece.span(), piece.batches_size());
      if (icl::contains(total.wanted, piece.span())) pieces[&*found].push_back(&piece);
      total.uncounted -= piece.span();
      total.wanted -= piece.span();
    }
    Read(pieces);
  }

  void Read(const Pieces& pieces) {
    const std::vector<Pieces::value_type> jobs(pieces.begin(), pieces.end());
    ForEach(jobs.size(), [&](size_t i) {
      for (const pb::Piece* piece : jobs[i].second) {
        if (piece->host() == kIntakeHost) continue;
        for (const uint32_t index : piece->batches()) {
          Grow(*jobs[i].first, [&](HostSum& sum) {
            const auto bytes = sums_.store_.Read({piece->span(), piece->host(), piece->boot()}, index);
            if (!bytes) throw Gone(piece->host());
            sum.Add(DecodeOutline(*bytes));
          });
        }
      }
    });
  }

  void ForEach(size_t count, const std::function<void(size_t)>& job) const {
    if (threads_ > 1 && count > 1) return InParallel(count, threads_, job);
    for (size_t i = 0; i < count; ++i) job(i);
  }

  SumStore& sums_;
  const LogSizes& logs_;
  const size_t threads_;
  const Spill spill_;
  std::map<StintKey, Total> totals_;
  std::atomic<size_t> weight_ = 0;  // of all their sums
};

SumStore::SumStore(Disk& disk, BatchStore& store, Limits limits)
    : disk_(disk), store_(store), limits_(limits) {
  for (const Disk::Entry& file : disk.List()) {
    if (SumBlock::CanRead(file.name)) files_.insert(file.name);
  }
}

std::set<std::string> SumStore::Files() {
  const absl::MutexLock lock(&mutex_);
  return files_;
}

std::optional<pb::Holdings> SumStore::Load(const SumBlock& block, const LogSizes* logs) {
  std::string name = logs != nullptr ? block.FileName(*logs) : block.Stem();
  {
    const absl::MutexLock lock(&mutex_);
    const auto found = files_.lower_bound(name);
    if (found == files_.end() || !found->starts_with(name)) return std::nullopt;
    name = *found;
  }
  pb::Holdings saved;
  try {
    if (const auto content = LoadSmallFile(disk_, name); content && saved.ParseFromString(*content))
      return saved;
  } catch (const Unreadable&) {
    return std::nullopt;  // the logs have the same
  }
  disk_.Remove(name);
  const absl::MutexLock lock(&mutex_);
  files_.erase(name);
  return std::nullopt;
}

pb::Holdings SumStore::Survey(SpanRun spans) {
  const LogSizes logs = store_.Segments();
  Surveyor surveyor(*this, logs, spans);
  for (const SumBlock& block : BlocksOf(SumBlock::kLongest, logs, spans)) surveyor.Visit(block);
  return std::move(surveyor).Finish();
}

void SumStore::Sum(const pb::SumRequest& request, const std::function<void(const pb::SumReply&)>& send) {
  const LogSizes logs = store_.Segments();
  pb::SumReply reply;
  absl::flat_hash_map<SpanId, uint32_t> batches;
  for (const pb::Piece& piece : request.counted_pieces()) batches[piece.span()] += piece.batches_size();
  size_t bytes = 0;
  absl::Mutex mutex;  // guards `reply`, `bytes` and `send`
  const auto add = [&](const Summer::Entry& entry) {
    pb::Stint stint;
    stint.set_host(entry.first.first);
    stint.set_source(entry.second.source);
    stint.set_sum(entry.second.sum.Encode(0));
    const absl::MutexLock lock(&mutex);
    bytes += stint.sum().size();
    *reply.add_stints() = std::move(stint);
    if (bytes >= kReplyBytes) {
      send(std::exchange(reply, {}));
      bytes = 0;
    }
    return true;
  };
  for (const Summer::Entry& entry : Summer(*this, logs, kQuestionThreads, add).Run(request)) {
    for (const auto& [span, count] : entry.second.batches) batches[span] += count;
    if (entry.second.sum.spans.count > 0) add(entry);
  }
  reply.mutable_batches()->insert(batches.begin(), batches.end());
  send(reply);
}

// The sizes are from before the survey, so a batch that comes meanwhile makes the file outdated.
void SumStore::Write(const SumBlock& block, const LogSizes& logs) {
  const uint64_t epoch = store_.epoch();
  Surveyor surveyor(*this, logs, block.spans());
  surveyor.Visit(block);
  pb::Holdings holdings = std::move(surveyor).Finish();
  pb::SumRequest request;
  *request.mutable_stints() = holdings.stints();
  auto totals = Summer(*this, logs, /*threads=*/1, [](const Summer::Entry&) { return false; }).Run(request);
  for (pb::Stint& stint : *holdings.mutable_stints()) {
    Summer::Total& total = totals.at(KeyOf(stint));
    std::ranges::sort(total.batches);
    for (const auto& [span, count] : total.batches) stint.add_batches(count);
    if (!total.abandoned) stint.set_sum(total.sum.Encode(block.spans().lower()));
  }
  if (!store_.sound() || !store_.unread().empty() || store_.epoch() != epoch)
    throw Error("the disk has failed meanwhile");
  SaveCache(disk_, block.FileName(logs), holdings.SerializeAsString());
  const absl::MutexLock lock(&mutex_);
  files_.insert(block.FileName(logs));
}

void SumStore::Maintain(const std::stop_token& stop) {
  const LogSizes logs = store_.Segments();
  const std::set<std::string> unchanged = std::exchange(last_wanted_, {});
  const std::set<std::string> files = Files();
  std::set<std::string> unwritten;  // the stems of blocks that are better off with an outdated file than none
  std::string failure;
  for (SegmentId length = 1; length <= SumBlock::kLongest; length *= SumBlock::kParts) {
    std::vector<SumBlock> blocks = BlocksOf(length, logs, {0, kMaxSpan});
    std::reverse(blocks.begin(), blocks.end());
    for (const SumBlock& block : blocks) {
      const std::string& name = *last_wanted_.insert(block.FileName(logs)).first;
      if (files.contains(name)) continue;
      unwritten.insert(block.Stem());
      if (!unchanged.contains(name) || stop.stop_requested() || !store_.refusal().empty()) continue;
      const Micros began = SystemClock().Steady();
      try {
        Write(block, logs);
        unwritten.erase(block.Stem());
      } catch (const Error& error) {
        failure = error.what();
      }
      SleepFor(SystemClock().Steady() - began, stop);  // after an upgrade, a whole day waits
    }
  }
  for (const std::string& name : files) {
    if (last_wanted_.contains(name) || unwritten.contains(name.substr(0, name.find('-') + 1))) continue;
    {
      const absl::MutexLock lock(&mutex_);
      files_.erase(name);
    }
    disk_.Remove(name);
  }
  if (!failure.empty()) throw Error("summing records: {}", failure);
}

}  // namespace ripplemap
