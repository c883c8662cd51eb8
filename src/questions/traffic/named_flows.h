#pragma once

#include <map>
#include <string>
#include <vector>

#include "clients/collector/flow_lines.h"
#include "questions/traffic/catalog_history.h"

namespace ripplemap::traffic {

// Gives each record the names of its own time. A service's records include those from before it was renamed
// or listed: a record of no present service goes to the first one that took over its socket.
class NamedFlows {
 public:
  // `catalogs` must outlive it.
  NamedFlows(const CatalogHistory& catalogs, FlowLineOptions options)
      : catalogs_(catalogs), options_(std::move(options)) {}

  // Throws Error if it keeps to one service, and the catalog of a record's time is unknown.
  std::string Lines(const Batch& batch, bool complete);
  // Whether any catalog from `from` on could give the service a TCP flow to the socket. It errs towards true.
  std::function<bool(const std::string& host, const Destination& socket, bool outbound)> Sieve(
      Micros from) const;
  // What the lines so far took in or left out because the service's sockets have changed hands.
  std::vector<std::string> Notes() const;

 private:
  // A later catalog, and its ID for the host that made a record.
  struct View {
    const Catalog* catalog;
    HostId reporter;
  };

  std::vector<View> ViewsAfter(const Catalog& catalog, const std::string& host) const;
  bool IsListed(ServiceId service) const;
  bool Inherits(const std::vector<View>& views, ServiceId then, const Endpoints& ends, Direction direction,
                bool udp);

  const CatalogHistory& catalogs_;
  const FlowLineOptions options_;
  size_t inherited_ = 0;
  std::map<ServiceId, size_t> left_out_;
};

}  // namespace ripplemap::traffic
