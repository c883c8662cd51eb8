#include "formats/netflow/ingest/waiting_log.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <numeric>
#include <optional>

#include "formats/netflow/ingest/waiting_v1.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/list_folder.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSecondFormat = ".v2";  // it differs only in having fewer flags and marks
constexpr uint32_t kUntimed = 1;
constexpr uint32_t kStored = 2;  // the entry only says that its piece is stored
constexpr uint32_t kShowsAnswers = 4;
constexpr size_t kMostReaders = 128;
constexpr uint64_t kStretchBytes = 4 * kMebibyte;
constexpr uint64_t kLeastHole = 64 << 10;  // between two needed parts

struct Frame {
  uint64_t checksum = 0;  // of the rest of the entry
  uint64_t position = 0;
  SpanId span = 0;
  uint64_t boot = 0;
  Chain before;
  std::array<uint32_t, 5> lengths{};  // of the host's name, and the members of News
  uint32_t flags = 0;

  uint64_t bytes() const { return std::accumulate(lengths.begin(), lengths.end(), uint64_t{sizeof(Frame)}); }
};
static_assert(sizeof(Frame) == 96);

struct Entry {
  Frame frame;
  std::string_view host;
  News news;
};

uint64_t ChecksumOf(std::string_view entry) {
  entry.remove_prefix(sizeof Frame::checksum);
  return XXH3_64bits(entry.data(), entry.size());
}

// Nothing unless `bytes` start with the intact entry that belongs at `position`.
std::optional<Entry> Parse(std::string_view bytes, uint64_t position) {
  Entry entry;
  Frame& frame = entry.frame;
  if (bytes.size() < sizeof frame) return std::nullopt;
  std::memcpy(&frame, bytes.data(), sizeof frame);
  if (frame.position != position || frame.bytes() > bytes.size() ||
      frame.checksum != ChecksumOf(bytes.substr(0, frame.bytes())))
    return std::nullopt;
  bytes.remove_prefix(sizeof frame);
  News& news = entry.news;
  news.shows_answers = (frame.flags & kShowsAnswers) != 0;
  const std::array parts = {&entry.host, &news.starts, &news.v6_pairs, &news.active, &news.refused};
  for (size_t i = 0; i < parts.size(); bytes.remove_prefix(frame.lengths[i++]))
    *parts[i] = bytes.substr(0, frame.lengths[i]);
  return entry;
}

Chain Extended(const Chain& before, uint64_t position, uint64_t bytes, uint64_t records) {
  return {.first = before.empty() ? position : before.first,
          .last = position,
          .last_bytes = bytes,
          .bytes = before.bytes + bytes,
          .records = before.records + records};
}

void WriteAt(const Descriptor& file, std::string_view bytes, uint64_t offset, const fs::path& name) {
  for (size_t done = 0; done < bytes.size();) {
    done +=
        CheckSystem(pwrite(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done)),
                    name.native());
  }
}

uint64_t MostRecordsIn(uint64_t bytes) { return (bytes + sizeof(PackedStart) - 1) / sizeof(PackedStart); }

// Reads less only at the end of the file.
size_t ReadSome(const Descriptor& file, std::span<char> bytes, uint64_t offset, const fs::path& name) {
  size_t done = 0;
  for (size_t count = 1; count > 0 && done < bytes.size(); done += count) {
    count =
        CheckSystem(pread(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done)),
                    name.native());
  }
  return done;
}

size_t LengthOfWholeEntries(const Stretch& stretch) {
  size_t length = 0;
  while (const auto entry = Parse(std::string_view(stretch.bytes).substr(length), stretch.position + length))
    length += entry->frame.bytes();
  return length;
}

}  // namespace

// Finds the intact entries of earlier runs, and works out what is missing between and after them.
class WaitingLog::Scan {
 public:
  struct Piece {
    Leftover leftover;
    int64_t first_record = 0;
  };

  explicit Scan(const std::optional<WaitingTally>& tally)
      : tally_(tally.value_or(WaitingTally())), has_tally_(tally) {}

  // Takes the files in order. After damage it looks for the next entry.
  void AddFile(std::string_view content, uint64_t start) {
    for (size_t offset = 0; offset < content.size();) {
      const std::optional<Entry> entry = Parse(content.substr(offset), start + offset);
      offset += entry ? entry->frame.bytes() : 1;
      if (entry) Add(*entry);
    }
  }

  // `bytes` run from the first file's start to the last one's end.
  Recovered Losses(uint64_t bytes) const {
    if (!has_tally_) return {.damaged = MostRecordsIn(Lack(bytes, intact_bytes_))};
    const uint64_t lost = Lack(tally_.records, found_.records);
    const uint64_t torn = std::min(lost, Lack(tally_.unsynced_records, found_.unsynced_records));
    return {.damaged = lost - torn, .torn = torn};
  }

  std::map<uint64_t, Piece> pieces;  // those not stored, by Chain::first
  std::map<uint64_t, Chain> bridges;
  int64_t records = 0;

 private:
  static uint64_t Lack(uint64_t due, uint64_t found) { return due - std::min(due, found); }

  void Add(const Entry& entry) {
    const Frame& frame = entry.frame;
    const Chain chain = Extended(frame.before, frame.position, frame.bytes(), entry.news.records());
    Leftover& piece = pieces.try_emplace(chain.first, Piece{.first_record = records}).first->second.leftover;
    if (piece.chain.bytes != frame.before.bytes) {
      if (!piece.chain.empty()) bridges[frame.before.last] = piece.chain;
      if (chain.first >= tally_.first) Explain(frame.before.last, frame.before.records - piece.chain.records);
    }
    Explain(frame.position, entry.news.records());
    intact_bytes_ += frame.bytes();
    piece = {{frame.span, std::string(entry.host), frame.boot}, chain, (frame.flags & kUntimed) != 0};
    if ((frame.flags & kStored) != 0) pieces.erase(chain.first);
  }

  // These records are intact, or their chain tells of them.
  void Explain(uint64_t position, uint64_t count) {
    records += static_cast<int64_t>(count);
    if (position >= tally_.end) return;
    if (position >= tally_.first) found_.records += count;
    if (position >= tally_.synced) found_.unsynced_records += count;
  }

  const WaitingTally tally_;
  const bool has_tally_;
  WaitingTally found_;
  uint64_t intact_bytes_ = 0;
};

WaitingLog::WaitingLog(const fs::path& parent, Metrics& metrics, std::optional<WaitingTally> saved_tally)
    : folder_(parent / kLogFolder),
      tally_path_(parent / "waiting.tally"),
      earlier_tally_(WaitingTally::Later(WaitingTally::Load(tally_path_), saved_tally)),
      metrics_(metrics),
      waiting_bytes_(metrics.Gauge("export_waiting_bytes", "The size of the log of unsealed exports.")) {
  CreateFolderDurably(folder_);
  if (earlier_tally_) end_ = written_ = earlier_tally_->end;
  std::error_code error;
  const std::vector<fs::directory_entry> listed = ListFolder(folder_, error);
  for (const fs::directory_entry& file : listed) {
    uint64_t start = 0;
    const fs::path format = file.path().extension();
    if (error || (format != kLogFormat && format != kSecondFormat) ||
        !absl::SimpleAtoi(file.path().stem().string(), &start))
      continue;
    files_.insert(start);
    if (format == kSecondFormat) second_format_.insert(start);
    // Not even an empty file of the older format takes new entries.
    const uint64_t size = std::max<uint64_t>(file.file_size(error), format == kSecondFormat);
    end_ = written_ = std::max<uint64_t>(end_, start + size);
  }
  // New entries could overwrite a file that was not listed.
  if (error) throw Unreadable("{}: {}", folder_.native(), error.message());
  taken_mark_ = written_mark_ = synced_mark_ = {.position = written_};
  for (const fs::directory_entry& file : listed) {
    if (file.path().extension() == kFirstWaitingFormat) Migrate(file.path());
  }
  earlier_end_ = written_mark_;
}

fs::path WaitingLog::PathOf(uint64_t position) const {
  return folder_ / LogFileName(position, second_format_.contains(position) ? kSecondFormat : kLogFormat);
}

// After a failure the file stays, for the next start.
void WaitingLog::Migrate(const fs::path& file) {
  if (end_ != written_) return;
  try {
    unmigrated_bytes_ += ReadFirstWaitingFormat(file, [&](const PieceId& id, const News& news, bool untimed) {
      const absl::MutexLock lock(&mutex_);
      AppendEntry(id, news, untimed ? kUntimed : 0, {});
    });
    if (Write() && Sync()) CheckSystem(unlink(file.c_str()), file.native());
  } catch (const Error& error) {
    LogWarning("exported flows from before the upgrade wait for the next start", {{"cause", error.what()}});
  }
}

// Returns its length.
uint64_t WaitingLog::AppendEntry(const PieceId& id, const News& news, uint32_t flags, const Chain& before) {
  const std::array parts = {std::string_view(id.host), news.starts, news.v6_pairs, news.active, news.refused};
  Frame frame = {.position = end_,
                 .span = id.span,
                 .boot = id.boot,
                 .before = before,
                 .flags = flags | (news.shows_answers ? kShowsAnswers : 0)};
  for (size_t i = 0; i < parts.size(); ++i) frame.lengths[i] = parts[i].size();
  const size_t offset = appended_.size();
  appended_.append(reinterpret_cast<const char*>(&frame), sizeof frame);
  for (const std::string_view part : parts) appended_.append(part);
  frame.checksum = ChecksumOf(std::string_view(appended_).substr(offset));
  std::memcpy(&appended_[offset], &frame.checksum, sizeof frame.checksum);
  for (std::atomic<uint64_t>* bytes : {&end_, &unwritten_bytes_, &unsynced_bytes_}) *bytes += frame.bytes();
  next_record_ += static_cast<int64_t>(news.records());
  return frame.bytes();
}

void WaitingLog::Append(const PieceId& id, const News& news, bool untimed, Chain& chain) {
  const absl::MutexLock lock(&mutex_);
  const uint64_t position = end_;
  if (chain.empty()) unstored_[position].first_record = next_record_;
  records_ += news.records();
  chain = Extended(chain, position, AppendEntry(id, news, untimed ? kUntimed : 0, chain), news.records());
  if (const auto piece = unstored_.find(chain.first); piece != unstored_.end()) piece->second.end = end_;
}

bool WaitingLog::Attempt(const std::string& part, const std::function<void()>& step) {
  std::string problem;
  try {
    step();
  } catch (const Error& error) {
    problem = error.what();
  }
  metrics_.SetProblem(part, problem);
  return problem.empty();
}

bool WaitingLog::Write() {
  Attempt("counting exports", [this] {
    const absl::MutexLock writing(&writing_);
    WriteTally();
  });
  const absl::MutexLock writing(&writing_);
  {
    const absl::MutexLock lock(&mutex_);
    if (!appended_.empty())
      taken_.push_back({{taken_mark_.position, std::exchange(appended_, {})}, next_record_});
    taken_mark_ = {end_, next_record_};
    waiting_bytes_.Set(files_.empty() ? 0 : static_cast<double>(written_ - *files_.begin()));
  }
  write_failed_ = !Attempt("writing exports", [this] {
    writing_.AssertHeld();
    while (!taken_.empty()) WriteTaken();
  });
  if (!write_failed_) return true;
  const LogParts needed = NeededFrom(0);
  // The first may be partly written, and the last shows that the disk works again.
  for (size_t i = taken_.size() - 1; i-- > 1;) {
    const Stretch& stretch = taken_[i].stretch;
    if (Overlaps(needed, stretch.position, stretch.end())) continue;
    unwritten_bytes_ -= stretch.bytes.size();
    unsynced_bytes_ -= stretch.bytes.size();
    taken_.erase(taken_.begin() + static_cast<ptrdiff_t>(i));
  }
  return false;
}

WaitingTally WaitingLog::Tally() {
  const absl::MutexLock lock(&mutex_);
  Mark first = {end_, next_record_};
  if (!unstored_.empty()) first = {unstored_.begin()->first, unstored_.begin()->second.first_record};
  if (!recovered_ && earlier_tally_)
    first = {earlier_tally_->first, -static_cast<int64_t>(earlier_tally_->records)};
  return {.first = first.position,
          .synced = synced_mark_.position,
          .end = end_,
          .records = static_cast<uint64_t>(next_record_ - first.record),
          .unsynced_records = static_cast<uint64_t>(next_record_ - synced_mark_.record)};
}

// It is written in place, so that a full disk does not stop it.
void WaitingLog::WriteTally() {
  const WaitingTally tally = Tally();
  if (tally_in_doubt_.exchange(false)) tally_ = {};
  if (tally == tally_) return;
  if (!tally_file_)
    tally_file_ = std::make_shared<const Descriptor>(OpenFile(tally_path_, O_WRONLY | O_CREAT, kSecretFile));
  WriteAt(*tally_file_, tally.Encode(), 0, tally_path_);
  if (tally_ == WaitingTally()) SyncFolder(tally_path_.parent_path());
  tally_ = tally;
  const absl::MutexLock lock(&mutex_);
  unsynced_tally_ = tally_file_;
}

void WaitingLog::WriteTaken() {
  Stretch& stretch = taken_.front().stretch;
  if (!uses_reserve_) CheckRoomForLog(folder_);
  if (stretch.position != written_) newest_.reset();
  if (!newest_ || written_ - newest_start_ >= kFileBytes) {
    newest_ = std::make_shared<const Descriptor>(
        OpenFile(PathOf(stretch.position), O_WRONLY | O_CREAT, kSecretFile));
    written_ = newest_start_ = stretch.position;
    const absl::MutexLock lock(&mutex_);
    files_.insert(newest_start_);
    has_new_name_ = true;
  }
  const uint64_t offset = written_ - newest_start_;
  WriteAt(*newest_, stretch.bytes, offset, folder_);
  written_ = stretch.end();
  unwritten_bytes_ -= stretch.bytes.size();
  const absl::MutexLock lock(&mutex_);
  unsynced_.push_back({newest_, offset, std::move(stretch)});
  written_mark_ = {written_, taken_.front().end_record};
  taken_.pop_front();
}

bool WaitingLog::Sync() {
  const absl::MutexLock syncing(&syncing_);
  std::vector<Written> owed = std::exchange(syncs_owed_, {});
  std::set<File> files;
  bool names = false;
  Mark mark;
  {
    const absl::MutexLock lock(&mutex_);
    mark = written_mark_;
    std::ranges::move(std::exchange(unsynced_, {}), std::back_inserter(owed));
    if (unsynced_tally_) files.insert(std::exchange(unsynced_tally_, {}));
    names = std::exchange(has_new_name_, false) || sync_failed_;
  }
  sync_failed_ = !Attempt("syncing exports", [&] {
    for (const Written& written : owed) {
      if (sync_failed_) WriteAt(*written.file, written.stretch.bytes, written.offset, folder_);
      files.insert(written.file);
    }
    for (const File& file : files) CheckSystem(fdatasync(file->get()), folder_.native());
    if (names) SyncFolder(folder_);
  });
  const LogParts needed = sync_failed_ ? NeededFrom(0) : LogParts();
  for (Written& written : owed) {
    const bool shows_recovery = sync_failed_ && &written == &owed.back();
    if (shows_recovery || Overlaps(needed, written.stretch.position, written.stretch.end())) {
      syncs_owed_.push_back(std::move(written));
    } else {
      unsynced_bytes_ -= written.stretch.bytes.size();
    }
  }
  if (sync_failed_) {
    tally_in_doubt_ = true;
    return false;
  }
  const absl::MutexLock lock(&mutex_);
  synced_mark_ = mark;
  return true;
}

LogParts WaitingLog::NeededFrom(uint64_t position) {
  LogParts parts;
  const absl::MutexLock lock(&mutex_);
  for (auto piece = unstored_.lower_bound(position); piece != unstored_.end(); ++piece) {
    if (parts.empty() || piece->first > parts.rbegin()->second + kLeastHole) parts[piece->first] = 0;
    parts.rbegin()->second = std::max(parts.rbegin()->second, piece->second.end);
  }
  return parts;
}

LogParts WaitingLog::Needed() {
  const uint64_t end = end_;
  LogParts parts = NeededFrom(earlier_end_.position);
  if (parts.empty()) return parts;
  if (end > parts.rbegin()->second + kLeastHole) parts[end] = 0;
  parts.rbegin()->second = std::numeric_limits<uint64_t>::max();
  return parts;
}

WaitingLog::Mark WaitingLog::Taken() {
  const absl::MutexLock lock(&mutex_);
  return taken_mark_;
}

uint64_t WaitingLog::RecordsAfter(const Mark& mark) {
  const absl::MutexLock lock(&mutex_);
  return std::min<uint64_t>(records_, next_record_ - mark.record);
}

Stretch WaitingLog::EntriesFrom(uint64_t position) {
  for (uint64_t written = written_; position < written; written = written_) {
    try {
      Stretch stretch = ReadWritten(position, written);
      if (!stretch.bytes.empty()) return stretch;
      position = stretch.position;
    } catch (const Error&) {
      if (!write_failed_) throw;
      position = written;  // what is only in memory must not wait for a disk that has failed
    }
  }
  const absl::MutexLock writing(&writing_);
  Stretch stretch;
  if (position < written_) return stretch;
  for (const Unwritten& unwritten : taken_) {
    const Stretch& more = unwritten.stretch;
    if (more.end() <= position) continue;
    if (stretch.bytes.empty()) stretch.position = std::max(position, more.position);
    if (more.position > stretch.end() || stretch.bytes.size() >= kStretchBytes) break;
    stretch.bytes.append(more.bytes, stretch.end() - more.position);
  }
  return stretch;
}

// In a hole it gives no bytes, and the position where that ends.
Stretch WaitingLog::ReadWritten(uint64_t position, uint64_t written) {
  uint64_t start = 0;
  uint64_t end = written;
  {
    const absl::MutexLock lock(&mutex_);
    const auto after = files_.upper_bound(position);
    if (after != files_.end()) end = std::min(end, *after);
    if (after == files_.begin()) return {end};
    start = *std::prev(after);
  }
  const Descriptor file = OpenFile(PathOf(start), O_RDONLY);
  for (uint64_t size = kStretchBytes;; size *= 2) {
    Stretch stretch = {position, std::string(std::min(size, end - position), '\0')};
    stretch.bytes.resize(ReadSome(file, stretch.bytes, position - start, PathOf(start)));
    if (stretch.bytes.empty()) return {end};
    if (stretch.bytes.size() == size) stretch.bytes.resize(LengthOfWholeEntries(stretch));
    if (!stretch.bytes.empty()) return stretch;
  }
}

WaitingLog::Recovered WaitingLog::Recover() {
  std::vector<uint64_t> starts;
  {
    const absl::MutexLock lock(&mutex_);
    starts.assign(files_.begin(), files_.lower_bound(earlier_end_.position));
  }
  Scan scan(earlier_tally_);
  for (const uint64_t start : starts) {
    const bool missing = access(PathOf(start).c_str(), F_OK) != 0 && errno == ENOENT;
    if (!missing) scan.AddFile(ReadFile(PathOf(start), std::numeric_limits<size_t>::max() / 2), start);
  }
  Recovered recovered = scan.Losses(starts.empty() ? 0 : earlier_end_.position - starts.front());
  recovered.damaged += MostRecordsIn(unmigrated_bytes_);
  bridges_ = std::move(scan.bridges);
  const absl::MutexLock lock(&mutex_);
  for (auto& [first, piece] : scan.pieces) {
    unstored_[first] = {.first_record = piece.first_record - scan.records + earlier_end_.record,
                        .end = earlier_end_.position};
    records_ += piece.leftover.chain.records;
    recovered.leftovers.push_back(std::move(piece.leftover));
  }
  recovered_ = true;
  return recovered;
}

// Returns false if the entry is written by now.
bool WaitingLog::ReadUnwritten(uint64_t position, std::span<char> bytes) {
  const absl::MutexLock writing(&writing_);
  if (position < written_) return false;
  const absl::MutexLock lock(&mutex_);
  const auto copy = [&](const std::string& from, uint64_t start) {
    return from.copy(bytes.data(), bytes.size(), position - start) == bytes.size();
  };
  if (position >= taken_mark_.position) return copy(appended_, taken_mark_.position);
  const auto found =
      std::ranges::upper_bound(taken_, position, {}, [](const Unwritten& one) { return one.stretch.end(); });
  return found != taken_.end() && found->stretch.position <= position &&
         copy(found->stretch.bytes, found->stretch.position);
}

bool WaitingLog::ReadAt(uint64_t position, std::span<char> bytes) {
  uint64_t start = 0;
  {
    const absl::MutexLock lock(&mutex_);
    const auto after = files_.upper_bound(position);
    if (after == files_.begin()) return false;
    start = *std::prev(after);
  }
  if (readers_.size() >= kMostReaders) readers_.clear();
  Descriptor& file = readers_[start];
  if (!file) {
    const int opened = open(PathOf(start).c_str(), O_RDONLY | O_CLOEXEC);
    if (opened < 0 && errno == ENOENT) return false;
    file = Descriptor(CheckSystem(opened, PathOf(start).native()));
  }
  try {
    return ReadSome(file, bytes, position - start, folder_) == bytes.size();
  } catch (const Error&) {
    readers_.erase(start);
    throw;
  }
}

uint64_t WaitingLog::Read(const Chain& chain, const std::function<void(const News&)>& visit) {
  read_.resize(std::max<size_t>(read_.size(), chain.bytes));
  std::vector<News> entries;
  uint64_t lost = chain.records;
  Chain rest = chain;
  while (!rest.empty()) {
    const std::span bytes(&read_[rest.bytes - rest.last_bytes], rest.last_bytes);
    const bool found = (!IsWritten(rest) && ReadUnwritten(rest.last, bytes)) || ReadAt(rest.last, bytes);
    const std::optional<Entry> entry = found ? Parse({bytes.data(), bytes.size()}, rest.last) : std::nullopt;
    if (entry) {
      entries.push_back(entry->news);
      lost -= entry->news.records();
      rest = entry->frame.before;
    } else {
      const auto bridge = bridges_.find(rest.last);
      rest = bridge == bridges_.end() ? Chain() : bridge->second;
    }
  }
  std::for_each(entries.rbegin(), entries.rend(), visit);
  return lost;
}

void WaitingLog::NoteUnreadable(const Chain& chain) {
  if (chain.first < earlier_end_.position) return;  // it is in no copy of this run
  unreadable_end_ = std::max(unreadable_end_.load(), chain.last + chain.last_bytes);
}

bool WaitingLog::HasUnneededFile() {
  const absl::MutexLock lock(&mutex_);
  if (!recovered_ || files_.empty()) return false;
  return unstored_.empty() || (files_.size() > 1 && *std::next(files_.begin()) <= unstored_.begin()->first);
}

// Files go oldest first, so the entry that says that a piece is stored outlasts the piece's own.
void WaitingLog::Release(std::span<const Chain> chains) {
  for (const Chain& chain : chains) {
    const absl::MutexLock lock(&mutex_);
    if (chain.empty() || unstored_.erase(chain.first) == 0) continue;
    AppendEntry({}, {}, kStored, chain);
    records_ -= chain.records;
  }
  if (!HasUnneededFile()) return;
  if (Write()) Sync();  // on a full disk, only deleting helps
  std::vector<uint64_t> unneeded;
  {
    const absl::MutexLock writing(&writing_);
    while (HasUnneededFile()) {
      const absl::MutexLock lock(&mutex_);
      unneeded.push_back(files_.extract(files_.begin()).value());
      if (files_.empty()) newest_.reset();
    }
    // An empty file has the name that the next write would take.
    if (!unneeded.empty() && unneeded.back() == written_) unneeded.pop_back();
  }
  for (const uint64_t start : unneeded) {
    readers_.erase(start);
    unlink(PathOf(start).c_str());  // if it stays, its pieces are at worst stored again
  }
}

}  // namespace ripplemap::netflow
