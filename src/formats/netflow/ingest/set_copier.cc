#include "formats/netflow/ingest/set_copier.h"

#include <map>

namespace ripplemap::netflow {
namespace {

constexpr int64_t kCreditEachSecond = 32 << 10;
constexpr int64_t kMostSetBytes = 512 << 10;  // in one note, and likewise the next
constexpr size_t kMostEnded = 32 << 10;

}  // namespace

bool SetCopier::IsDue(Micros now) {
  const Micros passed = std::clamp<Micros>(now - std::exchange(credited_at_, now), 0, kMinute);
  credit_ = std::min(credit_ + passed * kCreditEachSecond / kSecond, kMostCredit);
  return credit_ > 0 && std::ranges::any_of(exporters_, &Exporter::has_uncopied_sets);
}

void SetCopier::Fill(pb::IntakeNote& note, Micros now, Micros until) {
  std::map<size_t, pb::IntakeNote::WaitingSets> news;
  int64_t room = std::min(credit_, kMostSetBytes);
  for (size_t i = 0; i < exporters_.size(); ++i) {
    Decoder::SetNews sets = exporters_[i].TakeSetNews(room);
    for (pb::ExporterMemory::Set& set : sets.begun) *news[i].add_begun() = std::move(set);
    for (const uint64_t digest : sets.ended) ended_.push_back({now, i, digest});
  }
  const bool copies = !news.empty();
  for (size_t count = 0; count < kMostEnded && !ended_.empty(); ++count, ended_.pop_front()) {
    const Ended& first = ended_.front();
    if (first.at > until && first.at <= now) break;  // it is after `now` if the clock was set back
    news[first.exporter].add_ended(first.digest);
  }
  for (auto& [exporter, sets] : news) {
    sets.set_exporter(exporter);
    *note.add_waiting_sets() = std::move(sets);
  }
  if (copies) credit_ -= static_cast<int64_t>(note.ByteSizeLong());
}

}  // namespace ripplemap::netflow
