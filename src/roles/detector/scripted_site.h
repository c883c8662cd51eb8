// For tests only: a site whose records are made up as they are asked for.
#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <set>

#include "formats/records/seal_time.h"
#include "formats/records/thinned.h"
#include "plumbing/base/error.h"
#include "roles/detector/pass.h"

namespace ripplemap::detector {

inline constexpr SpanId kStart = 1000;

// Has every span that has been sealed by now, except those that a test holds back.
struct ScriptedSite final : Site {
  explicit ScriptedSite(const Clock& time, std::vector<std::string> names)
      : clock(time), hosts(std::move(names)) {}

  Listing List(SpanId first, SpanId end, const std::vector<std::string>& wanted) override {
    if (down) throw Error("no collector answers");
    EXPECT_LE(end - first, SiteClient::kMaxListedSpans);
    pb::Inventory inventory;
    for (SpanId span = std::max(first, kStart); span < std::min(end, std::max(End(), set_back_at)); ++span) {
      if (span >= off.first && span < off.second) continue;
      for (const std::string& host : hosts) {
        if (!unsealed.contains({host, span})) ++(*inventory.mutable_seals())[span];
        if (std::ranges::count(wanted, host) == 0) continue;
        pb::Piece& piece = *inventory.add_pieces();
        piece.set_host(host);
        piece.set_span(span);
        piece.set_source(static_cast<uint32_t>(source));
        piece.add_batches(0);
        piece.set_sealed_batches(unsealed.contains({host, span}) ? 0 : 1);
        piece.set_lossy(lossy.contains({host, span}));
        piece.set_content(source == Source::kExporter ? 1 : 0);
        if (span >= set_back_to && span < std::min(End(), set_back_at))
          (*inventory.add_pieces() = piece).set_boot(1);
      }
    }
    for (const auto& [added_at, piece] : further) {
      if (piece.span() >= first && piece.span() < end) *inventory.add_pieces() = piece;
    }
    Listing listing = EmptyListing();
    listing.Merge(0, inventory);
    return listing;
  }

  Listing EmptyListing() const {
    const bool lacks = unreachable.size() + catching_up.size() > 1;
    return {.unreachable = unreachable,
            .catching_up = catching_up,
            .may_lack_batches = lacks,
            .worth_waiting = lacks && !written_off,
            .first_kept_span = first_kept,
            .next_span = kStart};
  }

  Listing ListChanges(Micros within) override {
    Listing listing = EmptyListing();
    for (SpanId span = End() - 1 - within / kSpanLength; span < End(); ++span)
      listing.changed_minutes.insert(span - span % Pass::kWindowSpans);
    for (const auto& [added_at, piece] : further) {
      if (clock.Now() - added_at <= within)
        listing.changed_minutes.insert(piece.span() - piece.span() % Pass::kWindowSpans);
    }
    return listing;
  }

  // Another piece of the first host's span arrives.
  void AddPiece(SpanId span, bool complete) {
    pb::Piece& piece = further.emplace_back(clock.Now(), pb::Piece()).second;
    piece.set_host(hosts[0]);
    piece.set_span(span);
    piece.set_boot(further.size() + 1);
    piece.set_source(static_cast<uint32_t>(source));
    piece.add_batches(0);
    piece.set_sealed_batches(1);
    piece.set_lossy(!complete);
    piece.set_content(source == Source::kExporter ? 1 : 0);
  }

  std::vector<FetchedSpan> Fetch(const Listing& listing, const Catalog& catalog, SpanId span,
                                 std::span<const WantedSpan> wanted) override {
    std::vector<FetchedSpan> spans;
    ++fetches;
    for (const WantedSpan& one : wanted) {
      if (!one.recorded) {
        EXPECT_EQ(listing.StateOf(span, catalog.host(one.host).name()), SpanState::kComplete);
        on_fetch(span);
      }
      spans.emplace_back([this, one, span](const Catalog& names) {
        return one.recorded ? Recorded(one.host, span, *one.recorded) : Complete(names, one.host, span);
      });
    }
    return spans;
  }

  HostSpan Complete(const Catalog& catalog, HostId host, SpanId span) {
    if (unreadable.contains({catalog.host(host).name(), span})) throw Error("no copy can be read");
    if (thinned.contains({catalog.host(host).name(), span})) throw MessagesExpired("it is thinned");
    if (poisoned.contains({catalog.host(host).name(), span})) throw std::out_of_range("map::at");
    ++reads;
    on_read();
    if (host == 0) catalog_versions.push_back(catalog.data().version());
    return {
        .host = host,
        .span = span,
        .owners = {{}},
        .channels = {
            {.inbound = true, .service = 0, .peers = {{}}, .requests = std::vector<Message>(connections)}}};
  }

  HostSpan Recorded(HostId host, SpanId span, Source from) const {
    HostSpan records = {.host = host, .span = span, .owners = {{}}};
    if (has_visitors)
      records.other.push_back({.kind = OtherTraffic::Kind::kOutside,
                               .inbound = true,
                               .service = 0,
                               .peer_address = Address::FromV4(from == source ? span : span + kStart),
                               .count = 1});
    return records;
  }

  std::vector<pb::AgentState> Agents() override {
    std::vector<pb::AgentState> agents(down || forgot_agents ? 0 : hosts.size());
    for (size_t i = 0; i < agents.size(); ++i) {
      agents[i].set_host(hosts[i]);
      agents[i].set_last_sealed_span(End() - 1);
    }
    return agents;
  }

  // The agents start again, and seal a second piece of each span that they pass again.
  void SetClocksBack(Micros step) {
    set_back_at = End();
    sealed_after += step;
    set_back_to = End();
  }

  SpanId End() const { return std::min(cut_at, SpanOf(clock.Now() - sealed_after)); }

  TrialsByHost ReadReplyTrials(const Catalog& /*catalog*/, SpanId /*span*/,
                               std::span<const HostId> /*clients*/) override {
    return {};
  }

  const Clock& clock;
  std::vector<std::string> hosts;
  Source source = Source::kAgent;
  std::vector<std::pair<Micros, pb::Piece>> further;  // with the time of arrival
  std::vector<std::string> unreachable, catching_up;
  bool written_off = false;
  SpanId first_kept = 0;
  bool down = false;
  bool forgot_agents = false;
  bool has_visitors = false;                           // a new client in each span, for each source
  SpanId cut_at = std::numeric_limits<SpanId>::max();  // no span has arrived from this one on
  std::pair<SpanId, SpanId> off;                       // nothing was recorded from the first until the second
  SpanId set_back_at = 0, set_back_to = 0;
  std::function<void(SpanId)> on_fetch = [](SpanId) {};
  std::function<void()> on_read = [] {};  // as a span is decoded for its tests
  size_t connections = 0;
  Micros sealed_after = kSealGrace;
  std::set<std::pair<std::string, SpanId>> unsealed, lossy, unreadable, thinned, poisoned;
  std::atomic<int> fetches = 0;
  std::atomic<int> reads = 0;
  std::vector<uint32_t> catalog_versions;  // for each of host 0's spans
};

}  // namespace ripplemap::detector
