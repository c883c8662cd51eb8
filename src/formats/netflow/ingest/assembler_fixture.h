// For tests of the Assembler.
#pragma once

#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <sstream>

#include "formats/netflow/decode/builder.h"
#include "formats/netflow/ingest/assembler.h"
#include "formats/records/codec.h"
#include "formats/records/retraction.h"
#include "formats/records/unanswered.h"
#include "plumbing/base/file.h"
#include "plumbing/config/yaml.h"

namespace ripplemap::netflow {

inline constexpr SpanId kSpan = 340'000'000;
inline constexpr Micros kT = SpanStart(kSpan);
inline constexpr uint32_t kA = 0x0a000001;
inline constexpr uint32_t kB = 0x0a000002;
inline constexpr uint16_t kCollectorPort = 7420;
inline constexpr uint16_t kService = 50000;  // above the client's port

inline constexpr uint8_t kWhole = TH_SYN | TH_ACK | TH_PUSH | TH_FIN;
inline const std::vector<FieldSpec> kFields = {{8, 4}, {12, 4},  {7, 2},   {11, 2}, {4, 1},
                                               {6, 1}, {152, 8}, {153, 8}, {34, 4}};

struct Export {
  Micros start = kT + kSecond;
  Micros length = 2 * kMillisecond;
  uint8_t flags = kWhole;
  uint16_t client_port = 40000;
  bool reverse = false;
  uint8_t protocol = 6;
  uint32_t sampling = 1;
  uint16_t server_port = kService;
  std::string more_fields;
  uint32_t client = kA;
  uint32_t server = kB;
};

// Host a calls a service on host b. Exporters 0 and 1 watch b, and exporter 2 watches a.
class Assembly : public testing::Test {
 protected:
  Assembly() { Start(true); }

  // What a process that has taken exports would leave behind.
  void Crash() {
    assembler_.reset();
    sealer_.reset();
    log_.reset();
  }

  void StartQuietly(uint32_t delay_seconds) {
    pb::FlowExports config;
    ParseYaml("exporters: [{address: 10.0.0.2}, {address: 10.9.9.9, hosts: [b]}, {address: 10.0.0.1}]", "",
              config);
    for (pb::FlowExports::Exporter& exporter : *config.mutable_exporters()) {
      exporter.set_delay_seconds(delay_seconds);
      exporter.set_generation(generation_);
    }
    Crash();
    log_.emplace(folder_.path(), metrics_, Account::SavedTally(folder_.path()));
    sealer_.emplace(*log_, drops_);
    assembler_.emplace(config, folder_.path(), Assembler::Outputs{metrics_, drops_, *log_, *sealer_},
                       std::set{kCollectorPort});
    Seal();
    SetCatalog("10.0.0.2");
  }

  void Start(bool send_templates, uint32_t delay_seconds = 20) {
    StartQuietly(delay_seconds);
    for (size_t exporter = 0; exporter < 3; ++exporter) {
      SendSets(exporter, send_templates ? TemplateSet(256, kFields) : "");
      Send(exporter, {{.start = now_ - 1000}, {.start = now_}});  // shows that its clock is fine
    }
  }

  // Does the other threads' work.
  void Seal() {
    const auto keep = [&](const std::string& bytes) {
      const Batch batch = DecodeBatch(bytes);
      const PieceId& id = batch.header.piece;
      if (id.boot == kRetractionBoot) {
        retracted_.emplace(id.host, id.span);
      } else if (!batches_.try_emplace({id.host, id.span}, batch).second) {
        further_.push_back(batch);
      }
    };
    while (seals_ && sealer_->SealSome(keep)) {
    }
    assembler_->account().Save();
    log_->Sync();
  }

  void Close() {
    assembler_->Close(now_);
    Seal();
  }

  void NoteStored() {
    sealer_->NoteStored();
    log_->Write();
  }

  // The sum of a counter's values that have the cause.
  double Counted(const std::string& counter, const std::string& cause) const {
    double sum = 0;
    std::istringstream lines(metrics_.Text());
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with(fmt::format("ripplemap_export_{}_total{{cause=\"{}\"", counter, cause)))
        sum += std::stod(line.substr(line.rfind(' ')));
    }
    return sum;
  }

  void SetCatalog(const std::string& address_of_b, const std::string& neighbour = "") {
    pb::Catalog catalog;
    ParseYaml("{hosts: [{name: a, addresses: [10.0.0.1]}, {name: b, addresses: [" + address_of_b +
                  "]}], services: [{name: s, port: 50000, hosts: [b]}" + neighbour + "]}",
              "", catalog);
    assembler_->SetCatalog(std::make_shared<const Catalog>(catalog), now_);
  }

  void SendSets(size_t exporter, const std::string& sets) {
    const Header header{
        .protocol = kIpfix, .sequence = sequences_[exporter], .export_time = now_ + clock_error_};
    assembler_->Receive(exporter, port_, BuildMessage(header, sets), now_);
  }

  void Send(size_t exporter, const std::vector<Export>& exports, uint16_t id = 256) {
    std::string records;
    for (const Export& one : exports) {
      records += one.reverse ? Bytes(one.server, 4) + Bytes(one.client, 4) + Bytes(one.server_port, 2) +
                                   Bytes(one.client_port, 2)
                             : Bytes(one.client, 4) + Bytes(one.server, 4) + Bytes(one.client_port, 2) +
                                   Bytes(one.server_port, 2);
      records += Bytes(one.protocol, 1) + Bytes(one.flags, 1) + Bytes(one.start / kMillisecond, 8) +
                 Bytes((one.start + one.length) / kMillisecond, 8) + Bytes(one.sampling, 4) + one.more_fields;
    }
    SendSets(exporter, Set(id, records));
    sequences_[exporter] += exports.size();
  }

  // Defines template 257 as the usual one and these fields, and shows that its clock is fine.
  void Extend(size_t exporter, const std::vector<FieldSpec>& more) {
    std::vector<FieldSpec> fields = kFields;
    std::string zeros;
    for (const FieldSpec& field : more) {
      fields.push_back(field);
      zeros += Bytes(0, field.length);
    }
    SendSets(exporter, TemplateSet(257, fields));
    Send(exporter, {{.start = now_ - 1000, .more_fields = zeros}, {.start = now_, .more_fields = zeros}},
         257);
  }

  // Exporter 0 sends one flow in another domain.
  void SendAsSecondProcess(Session port) {
    const std::string sets = TemplateSet(256, {{8, 4}}) + Set(256, Bytes(kA, 4));
    assembler_->Receive(0, port, BuildMessage({.protocol = kIpfix, .domain = 2, .export_time = now_}, sets),
                        now_);
  }

  // Lets time pass, with an empty message each second from all but the silent exporter.
  void RunUntil(Micros until, std::optional<size_t> silent = std::nullopt) {
    while (now_ < until) {
      now_ += kSecond;
      for (size_t exporter = 0; exporter < 3; ++exporter) {
        if (exporter != silent) SendSets(exporter, "");
      }
      if (controllers_answer_) assembler_->ConfirmCatalog(now_);
      assembler_->Advance(now_);
      Seal();
    }
  }

  const Batch& Sealed(const std::string& host, SpanId span) {
    RunUntil(SpanStart(span) + kMinute);
    return batches_.at({host, span});
  }
  bool Complete(const std::string& host, SpanId span) {
    return !Sealed(host, span).header.seal.value().lossy() && !retracted_.contains({host, span});
  }

  TemporaryFolder folder_;
  Metrics metrics_;
  Drops drops_{metrics_};
  bool seals_ = true;
  Micros now_ = kT - 30 * kSecond;
  Micros clock_error_ = 0;
  bool controllers_answer_ = true;
  uint16_t port_ = 1;
  std::array<uint32_t, 3> sequences_{};
  std::map<std::pair<std::string, SpanId>, Batch> batches_;
  std::vector<Batch> further_;  // of spans that had one already
  std::set<std::pair<std::string, SpanId>> retracted_;
  uint32_t generation_ = 0;
  std::optional<WaitingLog> log_;
  std::optional<Sealer> sealer_;
  std::optional<Assembler> assembler_;
};

}  // namespace ripplemap::netflow
