#include "roles/controller/server/recovered_settings.h"

#include <gmock/gmock.h>

#include "plumbing/pki/revocations.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/registry/commands.h"
#include "roles/controller/registry/descent.h"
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

// A cluster's settings and catalog, which can be copied as a backup. Only a restore reads its catalog.
class Lineage {
 public:
  explicit Lineage(const pb::Catalog& founding = SmallCatalog(2))
      : founding_(founding), draft_(DraftFounding({founding, 1e-4})), catalog_(MergeCatalog({}, founding)) {
    blobs_[draft_.blobs[0].id()] = draft_.blobs[0];
  }

  void Apply(const pb::Catalog& wanted) {
    catalog_ = MergeCatalog(catalog_, wanted);
    Amend();
    NoteOrder(catalog_, *draft_.head.mutable_settings());
  }

  void Adopt(int times) {
    for (int i = 0; i < times; ++i) Amend();
  }
  void AdoptMany() { Adopt(20); }  // more than the settings remember

  // As 0.6.0 stored it.
  void ForgetDescent() { draft_.head.mutable_settings()->clear_descent(); }

  pb::RestoreReply Restore(const Lineage& backup, bool catalog_is_lost = false) {
    const FakeMachines machines;
    Archive archive(machines.members, nullptr);
    if (!catalog_is_lost) archive.Write({MakeBlob(kCatalogBlob, catalog_.SerializeAsString())});
    for (const std::string& id : backup.draft_.head.settings().earlier_catalogs()) {
      if (blobs_.contains(id)) archive.Write({blobs_.at(id)});
    }
    Draft draft = {.head = backup.draft_.head};
    draft.head.mutable_written()->set_seconds(++now_);
    pb::RestoreReply reply;
    RecoverSettings({draft_.head.settings()}, archive, backup.catalog_, draft, reply, founding_);
    archive.Write(draft.blobs);
    catalog_ = ReadCatalog(archive, draft.head.settings().catalog());
    draft_ = draft;
    return reply;
  }

  const pb::Catalog& catalog() const { return catalog_; }
  std::string pause_reason() const { return ReasonForPause(draft_.head.settings()); }
  bool paused() const { return draft_.head.settings().settings().policy().paused(); }

 private:
  void Amend() {
    catalog_.mutable_applied()->set_seconds(++now_);
    *draft_.head.mutable_settings() = Changed(draft_.head.settings(), [&](pb::StoredSettings& stored) {
      const pb::Blob blob = SetCatalog(catalog_, stored);
      blobs_[blob.id()] = blob;
    });
  }

  static inline int64_t now_ = 0;
  pb::Catalog founding_;
  std::map<std::string, pb::Blob> blobs_;  // of its catalogs
  Draft draft_;
  pb::Catalog catalog_;
};

pb::Catalog WithRules(const std::string& never, bool declared, uint32_t port = 8000) {
  pb::Catalog catalog = SmallCatalog(2);
  catalog.mutable_services(0)->set_port(port);
  if (!never.empty()) {
    catalog.add_never()->set_name(never);
    catalog.mutable_never(0)->add_to("s1");
  }
  if (declared) {
    catalog.add_declared()->set_from("s0");
    catalog.mutable_declared(0)->set_to("s1");
  }
  return catalog;
}

TEST(RecoverSettings, TheNewerBackupWinsThoughAnOlderWasRestoredFirst) {
  for (const bool begins_anew : {false, true}) {
    Lineage cluster;
    cluster.Apply(WithRules("old", /*declared=*/true, 7001));
    const Lineage older = cluster;
    cluster.Apply(WithRules("new", /*declared=*/false, 7002));
    const Lineage newer = cluster;
    if (begins_anew) cluster = Lineage();
    cluster.Restore(older, /*catalog_is_lost=*/!begins_anew);
    cluster.AdoptMany();
    EXPECT_FALSE(cluster.Restore(newer).catalogs_joined());
    EXPECT_TRUE(HaveSameRules(cluster.catalog(), newer.catalog())) << begins_anew;
    EXPECT_EQ(cluster.catalog().services(0).port(), 7002);
    cluster.Restore(older);
    EXPECT_TRUE(HaveSameRules(cluster.catalog(), newer.catalog())) << begins_anew;
  }
}

TEST(RecoverSettings, TheSettingsThemselvesSayThatTheCatalogWasLost) {
  Lineage cluster;
  const Lineage backup = cluster;
  cluster.Apply(WithRules("lost", /*declared=*/false));
  EXPECT_TRUE(cluster.Restore(backup, /*catalog_is_lost=*/true).catalog_lost());
  EXPECT_THAT(cluster.pause_reason(), testing::HasSubstr("the last catalog was lost"));
}

TEST(RecoverSettings, RulesOfTheFoundingCatalogThatWereDeletedLongAgoStayDeleted) {
  const pb::Catalog founding = WithRules("first", /*declared=*/true);
  Lineage lost(founding);
  lost.Apply(WithRules("", /*declared=*/false));
  lost.AdoptMany();
  pb::Catalog grown = founding;  // as after `init` was run again
  grown.mutable_services(1)->set_port(7003);
  for (const pb::Catalog& config : {founding, grown}) {
    Lineage cluster(config);
    cluster.AdoptMany();
    EXPECT_THAT(cluster.Restore(lost).undeclared(), testing::IsEmpty());
    EXPECT_TRUE(HaveSameRules(cluster.catalog(), lost.catalog()));
  }
}

TEST(RecoverSettings, WithNoKnownDescentItKeepsTheSafeSideAndSaysSo) {
  const pb::Catalog founding = WithRules("first", /*declared=*/true);
  for (const bool begins_anew : {false, true}) {
    Lineage cluster(founding);
    cluster.ForgetDescent();
    cluster.AdoptMany();
    const Lineage older = cluster;
    cluster.Apply(WithRules("new", /*declared=*/false));
    cluster.ForgetDescent();
    cluster.AdoptMany();
    const Lineage newer = cluster;
    if (begins_anew) cluster = Lineage(founding);
    if (!begins_anew) cluster.Restore(older, /*catalog_is_lost=*/true);
    cluster.AdoptMany();
    const pb::RestoreReply reply = cluster.Restore(newer);
    EXPECT_TRUE(reply.catalogs_joined() && cluster.paused());
    EXPECT_THAT(reply.undeclared(), testing::ElementsAre("s0 calls s1"));
    EXPECT_THAT(cluster.catalog().declared(), testing::IsEmpty());
    EXPECT_THAT(cluster.catalog().never(), testing::SizeIs(2));
  }
}

TEST(RecoverSettings, AChangeThatWasUndoneBetweenTwoBackupsWithNoDescentStaysUndone) {
  const pb::Catalog strict = WithRules("apart", /*declared=*/false);
  for (const bool undone_after_the_first_restore : {false, true}) {
    Lineage cluster(strict);
    cluster.Apply(WithRules("", /*declared=*/true));
    cluster.ForgetDescent();
    const Lineage older = cluster;
    cluster.Apply(undone_after_the_first_restore ? WithRules("", /*declared=*/true, 7001) : strict);
    cluster.ForgetDescent();
    const Lineage newer = cluster;
    cluster.Restore(older, /*catalog_is_lost=*/true);
    cluster.Adopt(1);
    if (undone_after_the_first_restore) cluster.Apply(strict);
    cluster.Restore(newer);
    EXPECT_TRUE(HaveSameRules(cluster.catalog(), strict)) << undone_after_the_first_restore;
  }
}

TEST(RecoverSettings, AnOrderThatTouchesNoRuleLeavesThemToTheNewerBackup) {
  Lineage cluster;
  cluster.Apply(WithRules("old", /*declared=*/false));
  cluster.AdoptMany();
  const Lineage older = cluster;
  cluster.Apply(WithRules("new", /*declared=*/true));
  cluster.AdoptMany();
  const Lineage newer = cluster;
  cluster.Restore(older, /*catalog_is_lost=*/true);
  cluster.Apply(WithRules("old", /*declared=*/false, 7001));
  cluster.Restore(newer);
  EXPECT_TRUE(HaveSameRules(cluster.catalog(), newer.catalog()));
  EXPECT_EQ(cluster.catalog().services(0).port(), 7001);
}

TEST(RecoverSettings, ChangesSinceAnOlderBackupAreJoinedWithTheNewerOnes) {
  Lineage cluster;
  const Lineage older = cluster;
  cluster.Apply(WithRules("backed up", /*declared=*/false));
  const Lineage newer = cluster;
  cluster.Restore(older, /*catalog_is_lost=*/true);
  cluster.Apply(WithRules("since", /*declared=*/false));
  EXPECT_TRUE(cluster.Restore(newer).catalogs_joined());
  EXPECT_THAT(cluster.catalog().never(), testing::SizeIs(2));
}

}  // namespace
}  // namespace ripplemap::controller
