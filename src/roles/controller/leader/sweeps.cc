#include "roles/controller/leader/sweeps.h"

#include <algorithm>

namespace ripplemap::controller {

Sweeps::Sweeps(const pb::SavedSpans& saved, const Catalog& catalog) {
  for (const pb::SavedSpans::Sweeps& site : saved.sweeps())
    times_[site.site()] = {site.at_us().begin(), site.at_us().end()};
  for (HostId id = 0; id < std::min<size_t>(saved.swept_at_us_size(), catalog.host_count()); ++id)
    Note({id, catalog.host(id).site(), saved.swept_at_us(static_cast<int>(id))});
}

void Sweeps::Note(const Sweep& sweep) {
  std::vector<Micros>& times = times_[sweep.site];
  times.resize(std::max<size_t>(times.size(), sweep.host + 1));
  times[sweep.host] = sweep.at;
}

std::map<std::string, Micros> Sweeps::OldestOf(std::span<const HostId> hosts) const {
  std::map<std::string, Micros> oldest;
  for (const auto& [site, times] : times_) {
    Micros least = 0;
    for (const HostId id : hosts) {
      if (id < times.size() && times[id] != 0 && (least == 0 || times[id] < least)) least = times[id];
    }
    if (least != 0) oldest[site] = least;
  }
  return oldest;
}

void Sweeps::Store(pb::SavedSpans& saved) const {
  for (const auto& [site, times] : times_) {
    pb::SavedSpans::Sweeps& stored = *saved.add_sweeps();
    stored.set_site(site);
    stored.mutable_at_us()->Assign(times.begin(), times.end());
  }
}

}  // namespace ripplemap::controller
