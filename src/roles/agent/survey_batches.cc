#include "roles/agent/survey_batches.h"

#include "formats/records/codec.h"

namespace ripplemap {

void SurveyBatches::Queue::Push(std::string batch) { bytes += batches.emplace_back(std::move(batch)).size(); }

std::string SurveyBatches::Queue::Pop() {
  std::string batch = std::move(batches.front());
  batches.pop_front();
  bytes -= batch.size();
  return batch;
}

void SurveyBatches::Add(std::string batch) {
  whole_.Push(std::move(batch));
  while (whole_.IsOver(kMostWholeBytes)) {
    const std::string oldest = whole_.Pop();
    const BatchSummary summary = CheckHead(oldest);
    if (summary.owners == 0) continue;
    EncodedRecords owners = EncodeRecords({.header = summary.header});
    owners.counts.owners = summary.owners;
    owners.owner_table = TakeApartBatch(oldest).owner_table;
    owners_.Push(AssembleBatch(summary.header, owners));
  }
  while (owners_.IsOver(kMostOwnerBytes)) owners_.Pop();
}

std::vector<Batch> SurveyBatches::Decode() const {
  std::vector<Batch> batches;
  for (const Queue* queue : {&owners_, &whole_}) {
    for (const std::string& batch : queue->batches) batches.push_back(DecodeBatch(batch));
  }
  return batches;
}

}  // namespace ripplemap
