#include "roles/controller/archive/chain.h"

#include "roles/controller/archive/chain_search.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {

std::string Before(const pb::Release& release, const pb::Head& head) {
  const pb::Horizon& horizon = head.horizon();
  std::string id = release.previous();
  for (int passed = 0; passed <= head.given_up_size(); ++passed) {
    if (id == horizon.expired()) return IsGivenUp(head, horizon.remnant()) ? "" : horizon.remnant();
    if (!IsGivenUp(head, id)) return id;
    if (const auto bridge = head.bridges().find(id); bridge != head.bridges().end()) {
      id = bridge->second;
    } else {
      id = passed < release.earlier_size() ? release.earlier(passed) : "";
    }
  }
  return {};
}

std::string WalkChain(Archive& archive, const pb::Head& head, std::string from, const std::string& until,
                      const std::function<void(const std::string&, const pb::Release&)>& visit) {
  if (from == head.release()) from = Before(LinksTo(head), head);
  for (uint32_t walked = 0; !from.empty() && from != until; ++walked) {
    // The longer the way has proved, the longer the rest is likely to be.
    if (walked > 0) archive.Prefetch({&from, 1}, walked);
    const pb::Release release = ReadRelease(archive, from);
    visit(from, release);
    from = Before(release, head);
  }
  return from;
}

std::string SearchChain(pb::Head& head, Disk* disk, const std::string& until,
                        const std::function<std::optional<pb::Release>(const std::string&)>& read) {
  pb::VersionSummary next;
  next.set_version(head.version() + 1);
  *next.mutable_published() = head.written();
  for (pb::Release later = LinksTo(head);;) {
    std::string id = Before(later, head);
    if (id.empty() || id == until) return id;
    if (std::optional<pb::Release> release = read(id)) {
      later = *std::move(release);
      if (later.has_summary()) next = later.summary();
    } else if (disk != nullptr && id != head.horizon().remnant() && Before(later, head).empty()) {
      const std::string before = SearchBefore(next, head.horizon(), *disk);
      if (!before.empty()) (*head.mutable_bridges())[id] = before;
    }
  }
}

Chain& Chain::Follow(const pb::Head& head) {
  absl::flat_hash_set<std::string> added;
  pb::VersionSummary oldest;
  std::map<std::string, std::string> lost;
  pb::Head searched = head;
  searched.clear_given_up();
  const auto read = [&](const std::string& id) -> std::optional<pb::Release> {
    added.insert(id);
    try {
      pb::Release release = ReadRelease(archive_, id);
      if (release.has_map()) oldest = release.summary();
      return release;
    } catch (const BlobLost&) {
      searched.add_given_up(id);
      const std::string& before = lost[id] =
          head.bridges().contains(id) ? head.bridges().at(id) : recall_(id);
      if (!before.empty()) (*searched.mutable_bridges())[id] = before;
      return std::nullopt;
    }
  };
  if (SearchChain(searched, disk_, newest_, read).empty()) {
    releases_.clear();
    lost_.clear();
    first_version_.Clear();
  }
  for (auto& [id, before] : lost) {
    if (searched.bridges().contains(id)) before = searched.bridges().at(id);
  }
  releases_.merge(added);
  lost_.merge(lost);
  if (first_version_.version() == 0) first_version_ = oldest;
  if (head.horizon().has_first()) first_version_ = head.horizon().first();
  newest_ = head.release();
  return *this;
}

}  // namespace ripplemap::controller
