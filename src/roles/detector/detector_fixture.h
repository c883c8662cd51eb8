// For tests only: detectors against the leader's real dispatcher, with scripted sites and a manual clock.
#pragma once

#include <gmock/gmock.h>

#include <array>
#include <numeric>
#include <set>

#include "roles/controller/leader/dispatcher.h"
#include "roles/controller/testing/fakes.h"
#include "roles/detector/rereader.h"
#include "roles/detector/scanner.h"
#include "roles/detector/scripted_site.h"

namespace ripplemap::detector {

// Host 0 is in site east, and host 1 in west.
class Detecting : public testing::Test {
 protected:
  struct Detector {
    Detector(const Sites& sites, const Clock& clock)
        : workload(clock, sites.size()), scanner(sites, workload, clock, metrics, /*cores=*/2, [] {}) {
      for (const auto& [name, site] : sites) rereaders.emplace_back(name, *site, workload, clock);
    }
    Metrics metrics;
    Workload workload;
    Scanner scanner;
    std::vector<Rereader> rereaders;
  };

  Detecting() {
    sites_["east"] = std::make_unique<ScriptedSite>(clock_, std::vector<std::string>{"h0"});
    sites_["west"] = std::make_unique<ScriptedSite>(clock_, std::vector<std::string>{"h1"});
    ChangeLeader();
    detectors_.try_emplace("d1", sites_, clock_);
  }

  ScriptedSite& site(const std::string& name) { return static_cast<ScriptedSite&>(*sites_.at(name)); }

  // The new leader has only what was saved.
  void ChangeLeader() {
    pb::Catalog catalog = controller::SmallCatalog(2);
    catalog.mutable_hosts(1)->set_site("west");
    counted_ = saved_;
    late_ = {};
    unread_pasts_ = saved_unread_pasts_;
    swept_at_ = saved_swept_at_;
    leader_.emplace(clock_, ++term_, 1, std::make_shared<const Catalog>(catalog), LastCounted(), 1,
                    unread_pasts_, swept_at_);
  }

  void Save() {
    saved_unread_pasts_ = unread_pasts_;
    saved_swept_at_ = swept_at_;
    saved_ = counted_;
    leader_->SetSaved(LastCounted());
  }

  std::vector<SpanId> LastCounted() const {
    std::vector<SpanId> last;
    for (const auto& spans : counted_) last.push_back(spans.empty() ? -1 : kStart + spans.back());
    return last;
  }

  // Until `after` past the end of the given span, counted from kStart.
  void RunThrough(SpanId span, Micros after = 4 * kSecond) {
    while (clock_.Now() < SpanStart(kStart + span + 1) + after) {
      clock_.Advance(250 * kMillisecond);
      for (auto& [name, detector] : detectors_) {
        detector.scanner.Step();
        for (Rereader& rereader : detector.rereaders) rereader.Step();
        if (!leader_up_) continue;
        pb::SyncRequest request = detector.workload.MakeRequest();
        request.set_clock_us(clock_.Now());
        detector.workload.TakeReply(leader_->Sync(name, std::move(request)));
      }
      leader_->Rebalance();
      for (const pb::DividedReport& report : leader_->TakeReports()) {
        if (report.ends_past()) {
          unread_pasts_.erase(report.host());
          past_bounds_ = {report.first_kept_span(), report.first_held_span()};
        } else if (report.swept_at_us() > 0) {
          swept_at_.Note({report.host(), report.swept_site(), report.swept_at_us()});
        } else {
          pb::HostReport whole;
          EXPECT_TRUE(whole.ParseFromString(report.shares().data()));
          for (const pb::HostSummary::Flow& flow : whole.sightings().flows()) {
            if (static_cast<Doubt>(flow.doubt()) == Doubt::kName) doubted_.insert(report.span() - kStart);
          }
          (report.late() ? late_ : counted_)[report.host()].push_back(report.span() - kStart);
        }
      }
    }
  }

  void ReplaceDetector(const std::string& name) {
    detectors_.clear();
    detectors_.try_emplace(name, sites_, clock_);
  }

  static std::vector<SpanId> AllThrough(SpanId last) {
    std::vector<SpanId> spans(last + 1);
    std::iota(spans.begin(), spans.end(), 0);
    return spans;
  }

  ManualClock clock_{SpanStart(kStart)};
  Sites sites_;
  uint64_t term_ = 0;
  std::optional<controller::Dispatcher> leader_;
  bool leader_up_ = true;
  std::map<std::string, Detector> detectors_;
  std::array<std::vector<SpanId>, 2> counted_, saved_, late_;
  PastBounds past_bounds_;
  std::set<SpanId> doubted_;  // for their names
  std::set<HostId> unread_pasts_, saved_unread_pasts_ = {0, 1};
  controller::Sweeps swept_at_, saved_swept_at_;
};

}  // namespace ripplemap::detector
