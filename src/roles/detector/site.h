#pragma once

#include <utility>

#include "clients/collector/site_client.h"

namespace ripplemap::detector {

// What a detector reads from one site. The methods are as in SiteClient.
class Site {
 public:
  virtual ~Site() = default;
  virtual Listing List(SpanId first, SpanId end, const std::vector<std::string>& hosts) = 0;
  virtual Listing ListChanges(Micros within) = 0;
  virtual HostSpan ReadHostSpan(const Listing& listing, const Catalog& catalog, HostId host, SpanId span) = 0;
  virtual HostSpan ReadRecorded(const Listing& listing, const Catalog& catalog, HostId host, SpanId span,
                                Source source) = 0;
  virtual std::vector<pb::AgentState> Agents() = 0;
  virtual TrialsByHost ReadReplyTrials(const Catalog& catalog, SpanId span,
                                       std::span<const HostId> clients) = 0;
};

class CollectorSite final : public Site {
 public:
  explicit CollectorSite(CollectorSet collectors) : client_(std::move(collectors)) {}
  Listing List(SpanId first, SpanId end, const std::vector<std::string>& hosts) override {
    return client_.List(first, end, hosts);
  }
  Listing ListChanges(Micros within) override { return client_.ListChanges(within); }
  HostSpan ReadHostSpan(const Listing& listing, const Catalog& catalog, HostId host, SpanId span) override {
    return client_.ReadHostSpan(listing, catalog, host, span);
  }
  HostSpan ReadRecorded(const Listing& listing, const Catalog& catalog, HostId host, SpanId span,
                        Source source) override {
    return client_.ReadRecorded(listing, catalog, host, span, source);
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
