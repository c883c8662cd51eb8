#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "formats/netflow/ingest/piece.h"
#include "plumbing/base/descriptor.h"

namespace ripplemap::netflow {

// Keeps the records of open spans in a file for each span, so that they outlast the process. It syncs
// nothing, since they were never acknowledged. Not thread safe.
class WaitingLog {
 public:
  // Deletes what a log has left in `parent`.
  static void Erase(const std::filesystem::path& parent);

  // Throws Error if it can't make its folder in `parent`.
  explicit WaitingLog(const std::filesystem::path& parent);

  // Gives `sink` what earlier runs left, in incomplete pieces. Call it first. A damaged file counts up to the
  // damage.
  void Recover(const PieceWriter::Sink& sink);
  // Logs what the piece has gained. After a failure, it logs no more of that span. `untimed` says that a
  // seal would now mark it so.
  void Add(const std::string& host, SpanId span, OpenPiece& piece, bool untimed = false);
  // A log in the same folder, for further pieces of spans that this one may have.
  WaitingLog Apart() const { return {folder_, RandomBoot()}; }
  // Takes over the deleting of its files, to which nothing more is added.
  void Adopt(const WaitingLog& other);
  // Deletes the spans before `span`.
  void Forget(SpanId span);
  void ForgetRecovered();

 private:
  struct File {
    std::filesystem::path path;
    Descriptor descriptor;
    bool failed = false;
  };

  WaitingLog(std::filesystem::path folder, uint64_t run) : folder_(std::move(folder)), run_(run) {}

  const std::filesystem::path folder_;
  const uint64_t run_ = RandomBoot();
  std::map<SpanId, File> files_;
  std::multimap<SpanId, std::filesystem::path> adopted_;
  std::vector<std::filesystem::path> recovered_;
};

}  // namespace ripplemap::netflow
