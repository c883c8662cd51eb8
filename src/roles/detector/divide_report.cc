#include "roles/detector/divide_report.h"

#include <utility>

#include "engine/mapper/shards.h"

namespace ripplemap::detector {

pb::DividedReport DivideReport(pb::HostReport report, uint32_t shards) {
  pb::DividedReport divided;
  divided.set_host(report.host());
  divided.set_span(report.span());
  divided.set_late(report.late());
  for (const pb::HostReport& share : SplitReport(std::move(report), shards)) {
    share.AppendToString(divided.mutable_shares()->mutable_data());
    divided.mutable_shares()->add_sizes(share.GetCachedSize());
  }
  return divided;
}

pb::DividedReport DivideEncodedReport(const std::string& bytes, uint32_t shards) {
  pb::HostReport report;
  report.ParseFromString(bytes);
  return DivideReport(std::move(report), shards);
}

}  // namespace ripplemap::detector
