// Feeds messages, each after a 2-byte length, through the decoder and on into sealed batches.
#include "formats/netflow/ingest/assembler.h"
#include "formats/records/codec.h"
#include "plumbing/base/file.h"
#include "plumbing/base/fuzzing.h"
#include "plumbing/config/yaml.h"

void ripplemap::Fuzz(std::string_view input) {
  constexpr Micros kNow = 1'700'000'000 * kSecond;
  pb::Catalog catalog;
  ParseYaml("{hosts: [{name: a, addresses: [10.0.0.1]}], services: [{name: s, port: 80, hosts: [a]}]}", "",
            catalog);
  pb::FlowExports config;
  ParseYaml("exporters: [{address: 10.0.0.1, delay_seconds: 1}]", "", config);
  const TemporaryFolder folder;
  Metrics metrics;
  netflow::Drops drops(metrics);
  netflow::WaitingLog log(folder.path(), metrics);
  netflow::Sealer sealer(log, drops);
  netflow::Assembler assembler(config, folder.path(), {metrics, drops, log, sealer});
  assembler.SetCatalog(std::make_shared<const Catalog>(catalog), kNow - 2 * kSpanLength);

  netflow::Cursor messages(input);
  while (!messages.rest().empty()) {
    const std::string_view part = messages.Take(messages.Read<uint16_t>());
    const std::vector<char> message(part.begin(), part.end());  // so that ASan sees a read past its end
    assembler.Receive(0, 1, {message.data(), message.size()}, kNow);
  }
  assembler.Advance(kNow + 2 * kSpanLength);
  sealer.SealSome([](const std::string& batch) { DecodeBatch(batch); });
}
