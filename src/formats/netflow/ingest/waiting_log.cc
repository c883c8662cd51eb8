#include "formats/netflow/ingest/waiting_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/uio.h>
#include <xxhash.h>

#include <array>
#include <cstring>
#include <limits>

#include "plumbing/base/file.h"
#include "plumbing/base/list_folder.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFolder = "waiting";
constexpr const char* kFormat = ".v1";

// Comes before each pb::WaitingRecords.
struct Frame {
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};

void Remove(const fs::path& path) {
  std::error_code ignored;  // it would only be stored again
  fs::remove_all(path, ignored);
}

void ReadInto(std::string_view content, std::map<std::string, OpenPiece>& pieces) {
  for (Frame frame; content.size() >= sizeof frame; content.remove_prefix(frame.bytes)) {
    std::memcpy(&frame, content.data(), sizeof frame);
    content.remove_prefix(sizeof frame);
    pb::WaitingRecords news;
    if (frame.bytes > content.size() || XXH3_64bits(content.data(), frame.bytes) != frame.checksum ||
        !news.ParseFromArray(content.data(), frame.bytes))
      return;
    if (news.first()) pieces[news.host()] = {};
    if (const auto piece = pieces.find(news.host()); piece != pieces.end()) piece->second.Restore(news);
  }
}

}  // namespace

void WaitingLog::Erase(const fs::path& parent) { Remove(parent / kFolder); }

WaitingLog::WaitingLog(const fs::path& parent) : folder_(parent / kFolder) { CreateFolderDurably(folder_); }

void WaitingLog::Recover(const PieceWriter::Sink& sink) {
  std::map<std::pair<std::string, SpanId>, std::map<std::string, OpenPiece>> spans;  // by run, then host
  std::error_code unreadable;
  for (const fs::directory_entry& file : ListFolder(folder_, unreadable)) {
    const fs::path& path = file.path();
    const std::pair<std::string, std::string> name = absl::StrSplit(path.stem().string(), '-');
    SpanId span = 0;
    if (path.extension() != kFormat || !absl::SimpleAtoi(name.first, &span)) continue;
    recovered_.push_back(path);
    try {
      ReadInto(ReadFile(path, std::numeric_limits<size_t>::max() / 2), spans[{name.second, span}]);
    } catch (const Error& error) {
      LogWarning("exported flows from before the restart are lost", {{"cause", error.what()}});
    }
  }
  if (unreadable)
    LogWarning("exported flows from before the restart may be left unread",
               {{"cause", unreadable.message()}});
  StartSorter sorter;
  for (; !spans.empty(); spans.erase(spans.begin())) {
    const auto& [run, span] = spans.begin()->first;
    const auto following = spans.find({run, span + 1});
    const uint64_t boot = RandomBoot();
    for (auto& [host, piece] : spans.begin()->second) {
      OpenPiece none;
      const bool has_next = following != spans.end() && following->second.contains(host);
      PieceWriter writer({span, host, boot}, Source::kExporter, sink);
      piece.MarkIncomplete();
      piece.Seal(span, sorter, writer, has_next ? following->second[host] : none);
    }
  }
}

void WaitingLog::Add(const std::string& host, SpanId span, OpenPiece& piece, bool untimed) {
  pb::WaitingRecords news;
  if (!piece.TakeNews(news, untimed)) return;
  news.set_host(host);
  const auto [entry, added] = files_.try_emplace(span);
  File& file = entry->second;
  if (file.failed) return;
  try {
    if (added) {
      file.path = folder_ / fmt::format("{}-{:016x}{}", span, run_, kFormat);
      file.descriptor = OpenFile(file.path, O_WRONLY | O_CREAT | O_APPEND, kSecretFile);
    }
    std::string bytes = news.SerializeAsString();
    Frame frame = {.bytes = bytes.size(), .checksum = XXH3_64bits(bytes.data(), bytes.size())};
    const std::array parts = {iovec{&frame, sizeof frame}, iovec{bytes.data(), bytes.size()}};
    const size_t written =
        CheckSystem(writev(file.descriptor.get(), parts.data(), parts.size()), file.path.native());
    if (written != sizeof frame + bytes.size()) throw Error("{}: the disk is full", file.path.native());
  } catch (const Error& error) {
    file.failed = true;
    LogWarning("a span's exported flows wait only in memory", {{"cause", error.what()}});
  }
}

void WaitingLog::Adopt(const WaitingLog& other) {
  for (const auto& [span, file] : other.files_) adopted_.emplace(span, file.path);
}

void WaitingLog::Forget(SpanId span) {
  for (; !adopted_.empty() && adopted_.begin()->first < span; adopted_.erase(adopted_.begin()))
    Remove(adopted_.begin()->second);
  for (; !files_.empty() && files_.begin()->first < span; files_.erase(files_.begin()))
    Remove(files_.begin()->second.path);
}

void WaitingLog::ForgetRecovered() { std::ranges::for_each(std::exchange(recovered_, {}), Remove); }

}  // namespace ripplemap::netflow
