#include "roles/controller/server/recovered_settings.h"

#include <gmock/gmock.h>

#include "roles/controller/registry/forks.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

Founding First() { return {SmallCatalog(1), 1e-4}; }

pb::StoredSettings Changed(const pb::StoredSettings& before,
                           const std::function<void(pb::StoredSettings&)>& change) {
  pb::StoredSettings after = before;
  change(after);
  after.mutable_settings()->set_revision(before.settings().revision() + 1);
  Sign(AncestryOf(before), DrawAuthor(), after);
  return after;
}

TEST(RecoverSettings, AnExemptionOnOldDisksFollowsTheBackupsRename) {
  const FakeMachines machines;
  Archive archive(machines.members, nullptr);
  Draft draft = DraftFounding(First());
  archive.Write(draft.blobs);
  const pb::StoredSettings old = draft.head.settings();
  pb::Catalog renamed = SmallCatalog(1);
  renamed.mutable_services(0)->set_name("ledger");
  renamed = MergeCatalog(ReadCatalog(archive, old.catalog()), renamed);
  renamed.mutable_applied()->set_seconds(1);
  *draft.head.mutable_settings() = Changed(old, [&](auto& stored) { SetCatalog(renamed, stored); });
  const pb::StoredSettings present = Changed(old, [](auto& stored) {
    (*stored.mutable_settings()->mutable_policy()->mutable_budget_ppm())["s0"] = 0;
  });

  pb::RestoreReply reply;
  RecoverSettings(present, archive, renamed, First, draft, reply);
  EXPECT_THAT(draft.head.settings().settings().policy().budget_ppm(),
              testing::Contains(testing::Pair("ledger", 0)));
}

}  // namespace
}  // namespace ripplemap::controller
