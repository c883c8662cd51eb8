// Feeds messages, each after a 2-byte length, through the decoder and on into sealed batches. A
// finisher then judges the same flows from the store, as after a crash.
#include "formats/netflow/ingest/assembler.h"
#include "formats/netflow/ingest/ended_run.h"
#include "formats/netflow/ingest/intake.h"
#include "formats/netflow/ingest/memory_intake.h"
#include "plumbing/base/fuzzing.h"
#include "plumbing/config/yaml.h"

void ripplemap::Fuzz(std::string_view input) {
  constexpr Micros kNow = 1'700'000'000 * kSecond;
  pb::Catalog catalog;
  ParseYaml("{hosts: [{name: a, addresses: [10.0.0.1]}], services: [{name: s, port: 80, hosts: [a]}]}", "",
            catalog);
  pb::FlowExports config;
  ParseYaml("exporters: [{address: 10.0.0.1, delay_seconds: 1}]", "", config);
  Metrics metrics;
  netflow::Drops drops(metrics);
  std::deque<netflow::Exporter> exporters = MakeExporters(config, {}, metrics, drops);
  netflow::MemoryIntake store;
  netflow::Shelf shelf(store);
  netflow::Intake intake(config, exporters, shelf, /*run=*/0, kNow,
                         [&](const auto& batch) { store.Add(*batch); });
  const PieceWriter::Sink decode = [](const std::string& batch) { DecodeBatch(batch); };
  netflow::Assembler assembler(config, {exporters, shelf, metrics, drops, decode}, {},
                               /*run=*/0, kNow);
  assembler.SetCatalog(std::make_shared<const Catalog>(catalog), kNow - 2 * kSpanLength);

  netflow::Cursor messages(input);
  while (!messages.rest().empty()) {
    const std::string_view part = messages.Take(messages.Read<uint16_t>());
    const std::vector<char> message(part.begin(), part.end());  // so that ASan sees a read past its end
    intake.Receive(0, 1, {message.data(), message.size()}, kNow);
  }
  intake.Advance(kNow);
  for (int span = 1; span <= 2; ++span) assembler.Advance(kNow + span * kSpanLength);
  while (assembler.FinishSome()) {
  }
  netflow::FinishRun({store, [&] { return std::vector{catalog}; }, {}, decode, [] {}}, /*run=*/0,
                     SpanOf(kNow));
}
