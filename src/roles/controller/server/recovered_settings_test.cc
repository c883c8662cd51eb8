#include "roles/controller/server/recovered_settings.h"

#include <gmock/gmock.h>

#include "plumbing/pki/revocations.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/registry/commands.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

Founding First() { return {SmallCatalog(1), 1e-4}; }

pb::StoredSettings Changed(const pb::StoredSettings& before,
                           const std::function<void(pb::StoredSettings&)>& change) {
  pb::StoredSettings after = before;
  change(after);
  NoteCommand(before, {}, {}, after);
  return after;
}

TEST(RecoverSettings, AnExemptionOnOldDisksThatTheBackupHasRenamedPauses) {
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
  RecoverSettings({present}, archive, renamed, draft, reply);
  EXPECT_TRUE(draft.head.settings().settings().policy().paused());
  EXPECT_THAT(draft.head.settings().pause_reason(), testing::HasSubstr("s0"));
}

TEST(RecoverSettings, NoRevocationOfEitherClusterIsLostAndNorIsAHostsNewKey) {
  const FakeMachines machines;
  Archive archive(machines.members, nullptr);
  const auto revoke = [](const std::string& name, Micros through, pb::StoredSettings& stored) {
    *stored.add_revocations() = RevocationOf({{Role::kAgent, name}, through});
  };
  const pb::Catalog saved = MergeCatalog({}, First().catalog);
  pb::Catalog rejoined = saved;
  rejoined.mutable_hosts(0)->set_key("new");
  rejoined.mutable_hosts(0)->set_certified_us(9);
  Draft anew = DraftFounding(First());
  pb::StoredSettings present = anew.head.settings();
  archive.Write({SetCatalog(rejoined, present)});
  revoke("a", 1, present);
  revoke("b", 8, present);
  Draft draft = DraftFounding(First());
  revoke("a", 5, *draft.head.mutable_settings());

  pb::RestoreReply reply;
  RecoverSettings({present}, archive, saved, draft, reply);
  archive.Write(draft.blobs);
  Revocations restored;
  restored.Add(draft.head.settings().revocations());
  EXPECT_EQ(restored.Through("agent", "a"), 5);
  EXPECT_EQ(restored.Through("agent", "b"), 8);
  EXPECT_EQ(ReadCatalog(archive, draft.head.settings().catalog()).hosts(0).key(), "new");
}

TEST(RecoverSettings, ANewClusterKeepsOnlyWhatItHasChangedSinceItsFounding) {
  const FakeMachines machines;
  Archive archive(machines.members, nullptr);
  const Founding founding{SmallCatalog(2), 1e-4};
  const auto with_port = [&](int service, int port, int applied) {
    pb::Catalog catalog = MergeCatalog({}, founding.catalog);
    catalog.mutable_services(service)->set_port(port);
    catalog.mutable_applied()->set_seconds(applied);
    return catalog;
  };
  Draft anew = DraftFounding(founding);
  pb::StoredSettings present = anew.head.settings();
  anew.blobs.push_back(SetCatalog(with_port(1, 9999, 2), present));
  archive.Write(anew.blobs);

  Draft draft = DraftFounding(founding);
  pb::RestoreReply reply;
  RecoverSettings({present}, archive, with_port(0, 9998, 1), draft, reply);
  archive.Write(draft.blobs);
  const pb::Catalog restored = ReadCatalog(archive, draft.head.settings().catalog());
  EXPECT_EQ(restored.services(0).port(), 9998);
  EXPECT_EQ(restored.services(1).port(), 9999);
  // The new cluster's catalogs have other IDs, and the backup's end long before.
  EXPECT_THAT(draft.head.settings().earlier_catalogs(), testing::IsEmpty());
}

TEST(RecoverSettings, PausesOnlyIfNothingRemembersTheLastSettings) {
  const FakeMachines machines;
  Archive archive(machines.members, nullptr);
  for (const bool remembered : {false, true}) {
    Draft draft = DraftFounding(First());
    archive.Write(draft.blobs);
    const pb::StoredSettings present = (remembered ? draft : DraftFounding(First())).head.settings();
    pb::RestoreReply reply;
    RecoverSettings({present}, archive, ReadCatalog(archive, present.catalog()), draft, reply);
    EXPECT_EQ(draft.head.settings().settings().policy().paused(), !remembered);
  }
}

TEST(RecoverSettings, ManyAdoptionsInANewClusterUndoNoChangeEither) {
  const FakeMachines machines;
  Archive archive(machines.members, nullptr);
  pb::StoredSettings present = DraftFounding(First()).head.settings();
  pb::Catalog catalog = MergeCatalog({}, First().catalog);
  for (int second = 2; second < 40; ++second) {
    catalog.mutable_applied()->set_seconds(second);
    archive.Write({SetCatalog(catalog, present)});
  }
  catalog.mutable_applied()->set_seconds(1);
  catalog.mutable_services(0)->set_port(9998);
  Draft draft = DraftFounding(First());
  pb::RestoreReply reply;
  RecoverSettings({present}, archive, catalog, draft, reply, First().catalog);
  archive.Write(draft.blobs);
  EXPECT_EQ(ReadCatalog(archive, draft.head.settings().catalog()).services(0).port(), 9998);
}

TEST(RecoverSettings, ANewClustersFirstExemptionStaysUnlessTheBackupHadRemovedIt) {
  const FakeMachines machines;
  Archive archive(machines.members, nullptr);
  Founding exempting = First();
  exempting.catalog.add_adopt()->set_port(5432);
  exempting.catalog.mutable_adopt(0)->set_holds(pb::Catalog::AdoptionRule::EXEMPT);
  const Draft anew = DraftFounding(exempting);
  archive.Write(anew.blobs);
  for (const bool removed : {false, true}) {
    Draft draft = DraftFounding(removed ? exempting : First());
    archive.Write(draft.blobs);
    pb::Catalog saved = MergeCatalog({}, SmallCatalog(2));
    saved.mutable_applied()->set_seconds(1);
    SetCatalog(saved, *draft.head.mutable_settings());
    pb::RestoreReply reply;
    RecoverSettings({anew.head.settings()}, archive, saved, draft, reply);
    archive.Write(draft.blobs);
    EXPECT_EQ(ReadCatalog(archive, draft.head.settings().catalog()).adopt_size(), removed ? 0 : 1);
  }
}

}  // namespace
}  // namespace ripplemap::controller
