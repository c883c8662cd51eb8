// For tests only: a survey, fed with the placement, pools and links that a test describes.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <string>

#include "engine/mapper/survey.h"
#include "engine/span/test_catalog.h"

namespace ripplemap {

enum : HostId { kSpare = kEdge + 1, kHostCount };
inline constexpr ServiceId kRival = kNames + 1;

// `front` shows a link to `store` on kApp. Its neighbours are `side` and kRival.
class PooledEstateTest : public testing::Test {
 protected:
  static constexpr uint32_t kBusy = 500;  // connections in a span

  PooledEstateTest() {
    auto& spare = *catalog_.add_hosts();
    spare.set_name("spare");
    spare.set_site("west");
    spare.add_addresses("10.0.0.4");
    AddBystanders(kApp, 1);
    ShowLink(kApp);
  }

  void Place(ServiceId service, HostId host) {
    catalog_.mutable_services(static_cast<int>(service))
        ->add_hosts(catalog_.hosts(static_cast<int>(host)).name());
  }
  void AddBystanders(HostId host, int count = 4) {
    for (int i = 0; i < count; ++i) {
      const auto id = static_cast<ServiceId>(catalog_.services_size());
      auto& service = *catalog_.add_services();
      service.set_name("bystander" + std::to_string(id));
      service.set_port(9000 + id);
      Place(id, host);
    }
  }
  void AddFlow(HostId client, ServiceId service, HostId server, uint32_t connections = kBusy) {
    pb::HostSummary::Flow& flow = *traffic_[client].add_flows();
    flow.set_service(service);
    flow.set_server(server);
    flow.set_connections(connections);
    pb::HostSummary::Instance& instance = *traffic_[server].add_instances();
    instance.set_service(service);
    instance.set_requests(connections);
  }
  LinkSummary& ShowLink(HostId host, ServiceId caller = kFront) {
    AddFlow(kEdge, caller, host);
    AddFlow(host, kStore, kData);
    LinkSummary& link = *traffic_[host].add_links();
    link.set_caller(caller);
    link.set_after(kNoService);
    link.set_callee(kStore);
    link.set_calls_per_request(1);
    link.set_calls_per_step(1);
    link.set_lag_us(1000);
    link.set_clear(true);
    link.set_sharp(true);
    link.set_awaited(true);
    return link;
  }
  void AddPool(HostId client, ServiceId service, HostId server) {
    for (const bool inbound : {false, true}) {
      pb::HostSummary::Other& pool = *traffic_[inbound ? server : client].add_other();
      pool.set_inbound(inbound);
      pool.set_service(service);
      pool.set_peer(inbound ? client : server);
      pool.set_count(1);
    }
  }
  // Reports, before the first summary, the opening of kApp's pool to `side`.
  void ReportOpenings(const PoolOpenings& openings) {
    pb::HostReport report;
    report.set_host(kApp);
    report.set_span(span_++);
    openings.Store(PairOf(kSide, kApp), *report.add_openings());
    const Catalog catalog(catalog_);
    survey_.Resize(catalog);
    survey_.Absorb(report, catalog);
  }

  // Feeds the survey one more span's reports.
  Catalog Report() {
    Catalog catalog(catalog_);
    survey_.Resize(catalog);
    for (HostId host = 0; host < kHostCount; ++host) {
      pb::HostReport report;
      report.set_host(host);
      report.set_span(span_);
      *report.mutable_summary() = traffic_[host];
      report.mutable_summary()->set_spans_learned(spans_learned_);
      survey_.Absorb(report, catalog);
    }
    ++span_;
    return catalog;
  }

  pb::Catalog catalog_ = TestCatalog();
  std::array<pb::HostSummary, kHostCount> traffic_;
  Survey survey_;
  SpanId span_ = kFirstSpan;
  uint32_t spans_learned_ = 100;
};

}  // namespace ripplemap
