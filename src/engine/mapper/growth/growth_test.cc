// The mapper's work for each service must not grow with the estate. Work is counted in basic blocks, so the
// result doesn't depend on the machine or its load.
#include <fmt/format.h>

#include "engine/mapper/test_clients.h"

namespace {
uint64_t blocks = 0;
}

extern "C" void __sanitizer_cov_trace_pc() { ++blocks; }  // NOLINT: the compiler chooses the name

namespace ripplemap {
namespace {

constexpr uint32_t kPort = 8000;

// Service i runs on host i. It calls the next by TCP, sends datagrams to the one after, and has a client
// outside the catalog. A program on each host may also call its service at many addresses.
class Ring {
 public:
  explicit Ring(uint32_t size, uint32_t scanned = 0) : size_(size), scanned_(scanned) {
    for (uint32_t id = 0; id < size; ++id) Add(id, "first");
  }

  // The blocks that each step takes, for each service.
  std::map<std::string, double> Work() {
    Count("start", [&] { mapper_ = std::make_unique<Mapper>(NextCatalog(), MapperOptions()); });
    for (int minute = 0; minute < 3; ++minute) PassMinute();
    Count("restart", [&] { mapper_->Restore(mapper_->Save()); });
    for (uint32_t id = 0; id < size_; id += 2) Rename(id);
    Count("rename", [&] { mapper_->SetCatalog(NextCatalog()); });
    Count("draw after a rename", [&] { mapper_->DrawChanges([](SectionKey, pb::Map&) {}); });
    span_ += 2 * kDay / kSpanLength;
    Count("lose all agents", [&] { mapper_->Round(SpanStart(span_)); });
    return work_;
  }

 private:
  static std::string AddressOf(uint32_t id) { return fmt::format("10.0.{}.{}", id / 256, id % 256); }

  void Add(uint32_t id, const std::string& prefix) {
    pb::Catalog::Host& host = *catalog_.add_hosts();
    host.set_name(fmt::format("{}-host-{}", prefix, id));
    host.set_site("east");
    host.add_addresses(AddressOf(id));
    pb::Catalog::Service& service = *catalog_.add_services();
    service.set_name(fmt::format("{}-{}", prefix, id));
    service.set_port(kPort);
    service.add_hosts(host.name());
  }

  void Rename(uint32_t id) {
    catalog_.mutable_services(static_cast<int>(id))->set_retired(true);
    catalog_.mutable_hosts(static_cast<int>(id))->set_retired(true);
    Add(id, "second");
  }

  std::shared_ptr<const Catalog> NextCatalog() {
    catalog_.set_version(catalog_.version() + 1);
    return std::make_shared<const Catalog>(catalog_);
  }

  pb::HostReport ReportOf(HostId id) const {
    const auto after = [&](uint32_t steps) { return (id + steps) % size_; };
    pb::HostReport report;
    report.set_host(id);
    report.set_span(span_);
    *report.add_evidence() = MarksFor(ClaimOf(id, ClaimKind::kCalls, after(1)), 10);
    *report.add_evidence() = MarksFor(ClaimOf(id, ClaimKind::kWaits, after(1)), 1);
    pb::HostSummary& summary = *report.mutable_summary();
    summary.set_spans(kMinute / kSpanLength);
    summary.set_sensor(static_cast<uint32_t>(Sensor::kOwners));
    *summary.add_flows() = CallsBy({id}, after(1));
    (*summary.add_flows() = RequestsTo(id)).add_clients(after(size_ - 1));
    (*summary.add_flows() = VisitTo(id)).set_udp(true);
    *summary.add_flows() = Datagrams(CallsBy({id}, after(2)), Doubt::kOneWay);
    for (uint32_t i = 0; i < scanned_; ++i) {
      const std::string address = fmt::format("127.1.{}.{}", i / 256, i % 256);
      (*summary.add_flows() = Datagrams(At(address, kPort, RequestsTo(id)))).add_clients(id);
      *summary.add_flows() = At(address, kPort, VisitTo(id, AddressOf(id)));
      pb::HostSummary::Flow& calls = *summary.add_flows() = At(address, kPort, CallsBy({}, id));
      calls.set_doubt(static_cast<uint32_t>(Doubt::kNoMessage));
    }
    return report;
  }

  void PassMinute() {
    span_ += kMinute / kSpanLength;
    for (HostId id = 0; id < size_; ++id) Count("absorb", [&] { mapper_->Absorb(ReportOf(id)); });
    Count("decide", [&] { mapper_->Decide(SpanStart(span_ + 1)); });
    Count("list experiments", [&] { mapper_->Experiments(); });
    Count("draw", [&] { mapper_->DrawChanges([](SectionKey, pb::Map&) {}); });
  }

  template <typename Step>
  void Count(const std::string& name, const Step& step) {
    const uint64_t before = blocks;
    step();
    work_[name] += static_cast<double>(blocks - before) / size_;
  }

  uint32_t size_;
  uint32_t scanned_;
  pb::Catalog catalog_;
  std::unique_ptr<Mapper> mapper_;
  SpanId span_ = kFirstSpan;
  std::map<std::string, double> work_;
};

// Trees get deeper, which the margin allows for. A loop over the estate takes up to 16 times the work.
TEST(Growth, SixteenTimesTheEstateTakesTheSameWorkForEachService) {
  const std::map<std::string, double> small = Ring(250).Work();
  ASSERT_GT(small.at("draw"), 100) << "the mapper's blocks are not counted";
  for (const auto& [step, large] : Ring(4000).Work()) {
    fmt::print("{}: {:.0f} blocks for each of 250 services, {:.0f} for each of 4000\n", step, small.at(step),
               large);
    EXPECT_LE(large, 1.6 * small.at(step)) << step;
  }
}

TEST(Growth, EightTimesAHostsRowsTakeTheSameWorkForEachRow) {
  const std::map<std::string, double> few = Ring(4, 100).Work();
  for (const auto& [step, many] : Ring(4, 800).Work()) EXPECT_LE(many / 8, 1.6 * few.at(step)) << step;
}

}  // namespace
}  // namespace ripplemap
