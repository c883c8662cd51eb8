#include "roles/controller/server/recovered_settings.h"

#include <google/protobuf/util/message_differencer.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>

#include "engine/catalog/version.h"
#include "engine/mapper/mapper.h"
#include "plumbing/pki/revocations.h"
#include "roles/controller/leader/founding.h"
#include "roles/controller/registry/commands.h"
#include "roles/controller/registry/heirs.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/server/catalog_base.h"
#include "roles/controller/server/joined_catalog.h"
#include "roles/controller/server/joined_rules.h"

namespace ripplemap::controller {
namespace {

// A version names one catalog, and one that is skipped tells readers that a catalog is missing.
bool IsUnchanged(pb::Catalog catalog, const pb::Catalog& present) {
  catalog.set_version(present.version());
  catalog.set_applied_as(present.applied_as());
  return google::protobuf::util::MessageDifferencer::Equals(catalog, present);
}

void Tighten(const pb::StoredSettings& present, pb::Settings& settings) {
  TightenPolicy(present.settings().policy(), *settings.mutable_policy());
  const double rate = present.settings().false_rate();
  const bool chosen = present.false_rate_chosen() || (rate > 0 && rate != MapperOptions().false_rate);
  if (chosen) settings.set_false_rate(std::min(settings.false_rate(), rate));
}

// No operator is there to name the heirs.
void PauseIfAnyLoses(const pb::Catalog& before, const pb::Catalog& after, const pb::StoredSettings& budgets,
                     pb::StoredSettings& stored) {
  constexpr size_t kNamed = 10;
  std::vector<std::string> losers = ServicesThatLose(before, after, budgets);
  if (losers.empty()) return;
  losers.resize(std::min(losers.size(), kNamed));
  stored.mutable_settings()->mutable_policy()->set_paused(true);
  stored.set_pause_reason(
      fmt::format("the restored catalog takes something from services with a lower budget, such as {}; give "
                  "that budget to "
                  "whatever took it over, and run `ripplemap resume`",
                  fmt::join(losers, ", ")));
}

void TellOfParting(const CatalogBase& base, const pb::Catalog& saved, const pb::Catalog& present,
                   const pb::Catalog& joined, pb::StoredSettings& stored, pb::RestoreReply& reply) {
  for (const pb::Catalog* either : {&saved, &present}) {
    for (const std::string& call : DeclaredOnlyIn(*either, joined)) {
      if (base.guessed) reply.add_undeclared(call);
    }
  }
  if (HaveSameRules(saved, joined)) return;
  reply.set_catalogs_joined(true);
  stored.mutable_settings()->mutable_policy()->set_paused(true);
  stored.set_pause_reason(
      "a restore has joined two catalogs; check `ripplemap catalog show`, and run `ripplemap resume`");
}

bool HasHadCatalogOf(const pb::StoredSettings& a, const pb::StoredSettings& b) {
  return Includes(a, b) || a.catalog() == b.catalog() ||
         std::ranges::count(a.earlier_catalogs(), b.catalog()) > 0;
}

// Adds one cluster's settings to the draft's, and its catalog to `saved`.
void AddSettings(const pb::StoredSettings& present, const pb::Catalog& founding, Archive& archive,
                 pb::Catalog& saved, Draft& draft, pb::RestoreReply& reply) {
  pb::StoredSettings& stored = *draft.head.mutable_settings();
  const bool same_cluster = present.has_settings() && present.origin() == stored.origin();
  const bool later = !Includes(stored, present);
  const bool saved_has_more = !Includes(present, stored);
  const bool has_that_catalog = stored.catalog() == present.catalog();
  const bool forked = later && saved_has_more;
  // Only an unbroken line that leads to the restored catalog is kept. Another may have other IDs.
  auto earlier = stored.earlier_catalogs();
  const bool one_line =
      same_cluster && (HasHadCatalogOf(stored, present) || HasHadCatalogOf(present, stored));
  const uint64_t revision =
      std::max({stored.settings().revision(), present.settings().revision(), draft.head.term()});
  const pb::StoredSettings restored = stored;
  if (!same_cluster || forked) {
    Tighten(present, *stored.mutable_settings());
    if (present.false_rate_chosen()) stored.set_false_rate_chosen(true);
    AddCommands(present, stored);
  } else if (later) {
    stored = present;
  }
  for (const pb::StoredSettings* either : {&restored, &present})
    JoinRevocations(either->revocations(), *stored.mutable_revocations());
  stored.set_origin(present.has_settings() ? present.origin() : DrawLineage());
  stored.mutable_settings()->set_revision(revision);

  const Descent restored_descent = DescentOf(restored, saved);
  bool whole = true;
  bool is_new_order = false;
  uint32_t applied_as = VersionWhenApplied(saved);
  uint32_t version = std::max(saved.version(), present.settings().catalog_version() + 1);
  try {
    if (present.has_settings()) {
      const pb::Catalog before = saved;
      const pb::Catalog in_force = ReadCatalog(archive, present.catalog());
      const CatalogBase base = FindBase({restored, before}, {present, in_force}, founding, archive);
      JoinedCatalog joined = JoinCatalogs(before, in_force, base.first);
      saved = std::move(joined.catalog);
      *stored.mutable_descent() = base.descent;
      is_new_order =
          base.parted && !(HaveSameRules(before, saved) && EndAlike(base.descent, restored_descent));
      if (base.parted) TellOfParting(base, before, in_force, saved, stored, reply);
      reply.mutable_left_out()->Add(joined.left_out.begin(), joined.left_out.end());
      const bool unchanged = in_force.version() >= saved.version() && IsUnchanged(saved, in_force);
      version = unchanged ? in_force.version() : std::max(version, saved.version());
      if (saved.applied() != before.applied() || unchanged) {
        // The numbers of another line of catalogs say nothing about this one's.
        applied_as = (same_cluster && !forked) || unchanged ? VersionWhenApplied(in_force) : version;
      }
      if (saved.applied() != before.applied() || (same_cluster && !one_line)) {
        earlier.Clear();
        if (one_line && unchanged) earlier = present.earlier_catalogs();
      }
      // Budgets go by their own settings' catalog.
      if (!same_cluster || saved_has_more) PauseIfAnyLoses(before, saved, restored, stored);
      if (!same_cluster || later) PauseIfAnyLoses(in_force, saved, present, stored);
    }
  } catch (const BlobLost&) {
    whole = (same_cluster && !later) || has_that_catalog;
    *stored.mutable_descent() = restored_descent;
  }
  // Budgets and proofs go by name, and an older catalog may have other names for the ports.
  if (!whole) {
    stored.mutable_settings()->mutable_policy()->set_paused(true);
    stored.set_pause_reason(
        "the last catalog was lost; run `ripplemap catalog apply` with it, and then `ripplemap resume`");
    *saved.mutable_recovered() = draft.head.written();
  }
  saved.set_version(version);
  saved.set_applied_as(saved.has_applied() && applied_as != version ? applied_as : 0);
  draft.blobs.push_back(SetCatalog(saved, stored));
  if (is_new_order) NoteOrder(saved, stored);
  NoteRecovery(stored);
  *stored.mutable_earlier_catalogs() = std::move(earlier);
  if (!whole) reply.set_catalog_lost(true);
  if (same_cluster && !saved_has_more) reply.set_settings_lost(false);
}

}  // namespace

void RecoverSettings(std::vector<pb::StoredSettings> present, Archive& archive, pb::Catalog saved,
                     Draft& draft, pb::RestoreReply& reply, const pb::Catalog& founding) {
  // The draft's own cluster goes first, since its later settings replace what the draft has.
  std::stable_partition(present.begin(), present.end(), [&](const pb::StoredSettings& settings) {
    return settings.origin() == draft.head.settings().origin();
  });
  reply.set_settings_lost(true);
  for (const pb::StoredSettings& settings : present)
    AddSettings(settings, founding, archive, saved, draft, reply);
  if (reply.settings_lost()) PauseForLostSettings(draft, reply);
}

void PauseForLostSettings(Draft& draft, pb::RestoreReply& reply) {
  reply.set_settings_lost(true);
  pb::StoredSettings& stored = *draft.head.mutable_settings();
  stored.mutable_settings()->mutable_policy()->set_paused(true);
  if (stored.pause_reason().empty()) {
    stored.set_pause_reason(
        "the cluster's last settings were lost; set any later budget or exemption again, and run `ripplemap "
        "resume`");
  }
}

}  // namespace ripplemap::controller
