// For tests of the Intake and the Assembler, which take turns on one thread here.
#pragma once

#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <sstream>

#include "formats/netflow/decode/builder.h"
#include "formats/netflow/ingest/assembler.h"
#include "formats/netflow/ingest/ended_run.h"
#include "formats/netflow/ingest/intake.h"
#include "formats/netflow/ingest/memory_intake.h"
#include "formats/records/coarse_starts.h"
#include "formats/records/intake_host.h"
#include "formats/records/retraction.h"
#include "formats/records/unanswered.h"
#include "plumbing/base/file.h"
#include "plumbing/config/yaml.h"
#include "roles/collector/exports/account.h"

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

  // Judges what the last run has left, as a peer would.
  size_t FinishLastRun(const std::function<void(const pb::IntakeNote&, Parts)>& bequeath = [](auto&&...) {}) {
    const SpanId last = store_.batches.empty() ? 0 : store_.batches.rbegin()->first.span;
    return FinishRun({.store = store_,
                      .catalogs = [&] { return catalogs_; },
                      .collector_ports = {kCollectorPort},
                      .sink = Sink(),
                      .await_stored = [] {},
                      .count = [&](Drop cause, uint64_t count) { drops_.Add(cause, count); },
                      .bequeath = bequeath},
                     run_, last);
  }

  // The last run ends as in a crash, unless it was closed.
  void StartQuietly(uint32_t delay_seconds) {
    pb::FlowExports config;
    ParseYaml("exporters: [{address: 10.0.0.2}, {address: 10.9.9.9, hosts: [b]}, {address: 10.0.0.1}]", "",
              config);
    for (pb::FlowExports::Exporter& exporter : *config.mutable_exporters()) {
      exporter.set_delay_seconds(delay_seconds);
      exporter.set_generation(generation_);
    }
    Legacy legacy = RecallLegacy(store_, config, run_, SpanOf(now_));
    const auto bequeath = [&](const pb::IntakeNote& note, Parts parts) {
      legacy.Read(note, config);
      legacy.parts = std::move(parts);
    };
    if (intake_) FinishLastRun(bequeath);
    run_ = WithBitsOf(run_, kBitsOfLog, RandomBoot());
    account_.emplace(folder_.path(), drops_, metrics_);
    exporters_ = account_->RecallExporters(config);
    shelf_.emplace(store_, /*max_kept_bytes=*/0);  // so that every batch is read back
    intake_.emplace(config, exporters_, *shelf_, run_, now_,
                    [this](const auto& batch) { store_.Add(*batch); });
    assembler_.emplace(config, Assembler::Parts{exporters_, *shelf_, metrics_, drops_, Sink()},
                       std::set{kCollectorPort}, run_, now_);
    assembler_->Inherit(legacy);
    intake_->Inherit(legacy, now_);
    SetCatalog("10.0.0.2");
  }

  void LoseDisk() { std::filesystem::remove_all(folder_.path()); }

  void Start(bool send_templates, uint32_t delay_seconds = 20) {
    StartQuietly(delay_seconds);
    for (size_t exporter = 0; exporter < 3; ++exporter) {
      SendSets(exporter, send_templates ? TemplateSet(256, kFields) : "");
      Send(exporter, {{.start = now_ - 1000}, {.start = now_}});  // shows that its clock is fine
    }
  }

  PieceWriter::Sink Sink() {
    return [this](const std::string& bytes) {
      const Batch batch = DecodeBatch(bytes);
      const PieceId& id = batch.header.piece;
      if (id.host == kIntakeHost) {
        store_.Add(bytes);
      } else if (id.boot == kRetractionBoot) {
        retracted_.emplace(id.host, id.span);
      } else if (!batches_.try_emplace({id.host, id.span}, batch).second) {
        further_.push_back(batch);
      }
    };
  }

  void NoteJudged() {
    intake_->NoteServers(assembler_->servers());
    intake_->NoteJudged(assembler_->checkpoint());
  }

  // Does one round of each thread's work.
  void Advance() {
    intake_->Advance(now_);
    while (seals_ && assembler_->has_catalog() && assembler_->time() != now_) assembler_->Advance(now_);
    NoteJudged();
    account_->Note(account_->Describe(exporters_, /*thorough=*/true));
    drops_.Publish(now_);
  }

  void Close() {
    intake_->Close(now_);
    while (assembler_->FinishSome()) {
    }
    NoteJudged();
    intake_->End();
    for (Exporter& exporter : exporters_) exporter.Maintain(now_);
    account_->Note(account_->Describe(exporters_, /*thorough=*/true, /*goes_on=*/false));
    account_->Save();
  }

  void Receive(size_t exporter, Session session, std::string_view message, Micros now) {
    intake_->Receive(exporter, session, message, now, has_room_);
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
    catalog.mutable_applied()->set_seconds(now_ / kSecond);
    catalogs_.push_back(catalog);
    assembler_->SetCatalog(std::make_shared<const Catalog>(catalog), now_);
  }

  void SendSets(size_t exporter, const std::string& sets) {
    const Header header{
        .protocol = kIpfix, .sequence = sequences_[exporter], .export_time = now_ + clock_error_};
    Receive(exporter, port_, BuildMessage(header, sets), now_);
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
    Receive(0, port, BuildMessage({.protocol = kIpfix, .domain = 2, .export_time = now_}, sets), now_);
  }

  // With an empty message from all but the silent exporter.
  void RunASecond(std::optional<size_t> silent = std::nullopt) {
    now_ += kSecond;
    for (size_t exporter = 0; exporter < 3; ++exporter) {
      if (exporter != silent) SendSets(exporter, "");
    }
    if (controllers_answer_) assembler_->ConfirmCatalog(now_);
    Advance();
  }

  void RunUntil(Micros until, std::optional<size_t> silent = std::nullopt) {
    while (now_ < until) RunASecond(silent);
    account_->Save();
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
  bool has_room_ = true;
  std::vector<pb::Catalog> catalogs_;
  MemoryIntake store_;
  uint64_t run_ = 0;
  std::optional<Account> account_;
  std::deque<Exporter> exporters_;
  std::optional<Shelf> shelf_;
  std::optional<Intake> intake_;
  std::optional<Assembler> assembler_;
};

}  // namespace ripplemap::netflow
