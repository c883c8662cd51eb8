#pragma once

#include <grpcpp/impl/codegen/service_type.h>

#include <functional>
#include <memory>

#include "clients/collector/site_badge.h"
#include "roles/collector/server/ledger.h"
#include "roles/collector/store/batch_store.h"

namespace ripplemap {

// Serves pb::Sums, and keeps the files of sums up to date on a thread of its own. The references must outlive
// it.
std::unique_ptr<grpc::Service> MakeSumService(Disk& disk, BatchStore& store, const SpanLedger& ledger,
                                              const SiteBadge& badge, std::function<bool()> caught_up);

}  // namespace ripplemap
