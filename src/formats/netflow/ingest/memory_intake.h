// For tests only.
#pragma once

#include <map>

#include "formats/netflow/ingest/shelf.h"
#include "formats/records/codec.h"

namespace ripplemap::netflow {

class MemoryIntake final : public IntakeStore {
 public:
  void Add(std::string_view bytes) {
    const Batch batch = DecodeBatch(bytes);
    batches[{batch.header.piece.span, batch.header.piece.boot, batch.header.index}] = batch.notes;
  }

  std::vector<IntakeBatch> List(SpanId first, SpanId end) override {
    std::vector<IntakeBatch> found;
    for (auto next = batches.lower_bound({first}); next != batches.end() && next->first.span < end; ++next)
      found.push_back(next->first);
    return found;
  }

  std::optional<std::string> Read(const IntakeBatch& batch) override {
    if (out_of_reach) throw Error("out of reach");
    const auto found = batches.find(batch);
    return found == batches.end() || batch == unfound ? std::nullopt : std::optional(found->second);
  }

  std::map<IntakeBatch, std::string> batches;
  bool out_of_reach = false;
  std::optional<IntakeBatch> unfound;  // it is listed all the same
};

}  // namespace ripplemap::netflow
