#pragma once

#include "clients/collector/site_client.h"
#include "formats/netflow/ingest/shelf.h"

namespace ripplemap {

// Reads the intake from all of a site's collectors, so it needs no disk in particular. Not thread safe.
class SiteIntake final : public netflow::IntakeStore {
 public:
  // `own` names the caller, whose disk may have the only copy of a batch.
  SiteIntake(CollectorSet collectors, std::string own)
      : own_(std::move(own)), client_(std::move(collectors)) {}

  std::vector<netflow::IntakeBatch> List(SpanId first, SpanId end) override;
  std::optional<std::string> Read(const netflow::IntakeBatch& batch) override;

 private:
  // Only the batch itself, if the last listing has it.
  std::optional<PieceCopies> Find(const netflow::IntakeBatch& batch) const;
  void CheckWhole() const;

  const std::string own_;
  SiteClient client_;
  Listing listing_;
};

}  // namespace ripplemap
