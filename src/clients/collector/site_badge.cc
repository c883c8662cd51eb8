#include "clients/collector/site_badge.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <cstdint>
#include <string_view>
#include <utility>

namespace ripplemap {
namespace {

constexpr const char* kSiteHeader = "ripplemap-site-bin";
constexpr const char* kMembersHeader = "ripplemap-site-members";

std::string_view Header(const grpc::ServerContextBase& call, const char* name) {
  const auto found = call.client_metadata().find(name);
  if (found == call.client_metadata().end()) return {};
  return {found->second.data(), found->second.size()};
}

}  // namespace

SiteBadge::SiteBadge(std::string site, const std::vector<std::string>& collectors) : site_(std::move(site)) {
  uint64_t sum = 0;
  for (const std::string& name : collectors) sum += XXH3_64bits(name.data(), name.size());
  members_ = fmt::format("{:x}", sum);
}

void SiteBadge::Show(grpc::ClientContext& call) const {
  if (site_.empty()) return;
  call.AddMetadata(kSiteHeader, site_);
  call.AddMetadata(kMembersHeader, members_);
}

grpc::Status SiteBadge::Check(const grpc::ServerContextBase& call) const {
  const std::string_view meant = Header(call, kSiteHeader);
  if (site_.empty() || meant.empty() || meant == site_ || Header(call, kMembersHeader) == members_)
    return grpc::Status::OK;
  return {
      grpc::FAILED_PRECONDITION,
      fmt::format("this collector is in site {:?}, but the caller's config has it in {:?}", site_, meant)};
}

}  // namespace ripplemap
