#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "formats/netflow/ingest/assembler.h"
#include "formats/netflow/ingest/receiver.h"

namespace ripplemap::netflow {

// Takes flow exports until it is destroyed. What waits then goes to the sink, in incomplete spans.
class Ingest {
 public:
  // `sink` gets encoded batches on this object's thread, where `all_stored` is asked whether it has stored
  // them. Throws Error, naming the field, if it can't start.
  Ingest(const pb::FlowExports& config, const std::filesystem::path& folder, const Clock& clock,
         Metrics& metrics, PieceWriter::Sink sink, std::function<bool()> all_stored,
         std::set<uint16_t> own_ports);

  // Any thread may call these two. `catalog` was the newest at `time`, and is null if it has not changed.
  void ConfirmCatalog(std::shared_ptr<const Catalog> catalog, Micros time);
  // As in Assembler.
  std::vector<std::string> ExportedHosts();

 private:
  void Run(const std::stop_token& stop);
  void ReadArrivals(Arrivals& arrivals);
  void HandOn();

  const Clock& clock_;
  PieceWriter::Sink sink_;
  std::function<bool()> all_stored_;
  std::vector<std::string> sealed_;  // handed on together, so that they share calls and syncs
  std::mutex mutex_;
  std::shared_ptr<const Catalog> new_catalog_;  // guarded by mutex_
  Micros confirmed_at_ = 0;                     // likewise
  std::vector<std::string> exported_hosts_;     // likewise
  Assembler assembler_;
  Receiver receiver_;
  std::jthread thread_;
};

}  // namespace ripplemap::netflow
