#pragma once

#include <array>
#include <utility>

#include "clients/collector/site_client.h"

namespace ripplemap::detector {

// What a detector reads from one site. The methods are as in SiteClient.
class Site {
 public:
  virtual ~Site() = default;
  virtual Listing List(SpanId first, SpanId end, const std::vector<std::string>& hosts) = 0;
  virtual Listing ListChanges(Micros within) = 0;
  virtual std::vector<FetchedSpan> Fetch(const Listing& listing, const Catalog& catalog, SpanId span,
                                         std::span<const WantedSpan> wanted) = 0;
  virtual std::vector<pb::AgentState> Agents() = 0;
  virtual TrialsByHost ReadReplyTrials(const Catalog& catalog, SpanId span,
                                       std::span<const HostId> clients) = 0;

  HostSpan ReadRecorded(const Listing& listing, const Catalog& catalog, HostId host, SpanId span,
                        Source source) {
    return Fetch(listing, catalog, span, std::array{WantedSpan{host, source}}).front()(catalog);
  }
};

class CollectorSite final : public Site {
 public:
  explicit CollectorSite(CollectorSet collectors) : client_(std::move(collectors)) {}
  Listing List(SpanId first, SpanId end, const std::vector<std::string>& hosts) override {
    return client_.ListPromptly(first, end, hosts);
  }
  Listing ListChanges(Micros within) override { return client_.ListChanges(within); }
  std::vector<FetchedSpan> Fetch(const Listing& listing, const Catalog& catalog, SpanId span,
                                 std::span<const WantedSpan> wanted) override {
    return client_.Fetch(listing, catalog, span, wanted);
  }
  std::vector<pb::AgentState> Agents() override { return client_.Agents(); }
  TrialsByHost ReadReplyTrials(const Catalog& catalog, SpanId span,
                               std::span<const HostId> clients) override {
    return client_.ReadReplyTrials(catalog, span, clients);
  }

 private:
  SiteClient client_;
};

}  // namespace ripplemap::detector
