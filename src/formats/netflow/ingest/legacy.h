// A flow's fate depends on what earlier flows have shown, and a set's on a template that is still to come. So
// a run writes what it learns into its notes, which two machines keep. Whoever finishes the run reads that
// back, and so does the collector's next run, on whatever disk.
#pragma once

#include <map>
#include <set>

#include "formats/netflow/ingest/known_servers.h"
#include "formats/netflow/ingest/parts.h"
#include "formats/netflow/ingest/shelf.h"

namespace ripplemap::netflow {

// What a collector's earlier runs knew. Exporters go by their position in the reader's config.
struct Legacy {
  KnownServers servers;
  std::set<size_t> showing_answers;
  Parts parts;  // only from a finisher, which has made them again from the flows
  std::map<std::pair<size_t, uint64_t>, pb::ExporterMemory::Set> waiting_sets;  // by exporter and DigestOf

  // Notes must come in the order of their writing. It leaves out the exporters that `config` lacks.
  void Read(const pb::IntakeNote& note, const pb::FlowExports& config);
};

// Reads the notes that the collector of `run` wrote in the hour or so up to the span `last`. Throws Error if
// the store does.
Legacy RecallLegacy(IntakeStore& store, const pb::FlowExports& config, uint64_t run, SpanId last);

}  // namespace ripplemap::netflow
