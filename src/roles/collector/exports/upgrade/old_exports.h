// Releases up to 0.5.0 kept waiting exports in files of their own. A collector stores what it finds in those
// as it starts, and then deletes them. A file that can't be read is kept. No other code knows these formats.
#pragma once

#include <filesystem>
#include <functional>

#include "formats/netflow/ingest/intake.h"
#include "formats/records/piece_writer.h"

namespace ripplemap::netflow {

// Makes incomplete pieces of the records in a collector's own log and in its copies of its peers' logs.
// `await_stored` returns once all that the sink has got is stored. Throws Error, and may then be called
// again.
void StoreOldExports(const std::filesystem::path& data_dir, Drops& drops, const PieceWriter::Sink& sink,
                     const std::function<void()>& await_stored);

// Gives the intake the flows that waited for a catalog or for a sign of their client. `exporters` are in the
// order of the config. Returns the file to delete once they are stored, or an empty path. Throws Unreadable.
std::filesystem::path TakeInUndecided(const std::filesystem::path& folder,
                                      const std::vector<Address>& exporters, Intake& intake, Drops& drops,
                                      Micros now);

}  // namespace ripplemap::netflow
