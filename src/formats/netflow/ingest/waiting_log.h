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
  // Deletes the spans before `span`.
  void Forget(SpanId span);
  void ForgetRecovered();

 private:
  struct File {
    std::filesystem::path path;
    Descriptor descriptor;
    bool failed = false;
  };

  const std::filesystem::path folder_;
  const uint64_t run_ = RandomBoot();
  std::map<SpanId, File> files_;
  std::vector<std::filesystem::path> recovered_;
};

}  // namespace ripplemap::netflow
