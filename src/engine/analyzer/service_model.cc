#include "engine/analyzer/service_model.h"

namespace ripplemap {

void ServiceModel::IdleRedundantLinks(size_t channels) {
  constexpr float kLoyalty = 1.5F;  // a change of link throws its audit away
  struct Best {
    bool sharp = false;
    float narrow_worth = 0;
    float worth = -1;
    const Link* link = nullptr;
  };
  std::vector<Best> best(channels);
  for (const Step& step : steps_) {
    for (const Link& link : step.links()) {
      Best& known = best[link.channel()];
      if (link.law().sharp()) {
        const bool usable = link.clear() && !link.refuted();
        known.sharp |= usable;
        if (usable && link.law().narrow()) known.narrow_worth += step.anchors() * link.law().information();
        continue;
      }
      const float worth = step.anchors() * link.law().information() * (link.genuine() ? kLoyalty : 1);
      if (worth > known.worth) known = {known.sharp, known.narrow_worth, worth, &link};
    }
  }
  for (Step& step : steps_) {
    for (Link& link : step.links()) {
      const Best& known = best[link.channel()];
      const LagLaw& law = link.law();
      link.set_idle(law.sharp() ? law.broad() && known.narrow_worth > step.anchors() * law.information()
                                : known.sharp || known.link != &link);
    }
  }
}

void ServiceModel::AddTo(Rivals& rivals, Slot slot) const {
  for (uint32_t number = 0; number < steps_.size(); ++number) {
    const Step& step = steps_[number];
    for (const Link& link : step.links()) {
      rivals.AddCaller(slot, link.channel());
      if (link.left_running()) rivals.AddLeaver(slot, link.channel());
      if (link.leads_on()) rivals.AddOwnCall(slot, number, link.channel());
      if (!step.is_arrival() && link.genuine() && link.law().sharp())
        rivals.AddCallsAfter(step.after(), link.channel(), link.calls_per_anchor());
    }
  }
  waits_.ForEach([&](Slot channel, const WaitLink& link) {
    rivals.AddCaller(slot, channel);
    if (link.presence.mass().Above(1)) rivals.AddWaiter(slot, channel);
  });
  companions_.ForEach([&](Slot, Slot channel, const CompanionLink& link) {
    if (link.presence.genuine()) rivals.AddCaller(slot, channel);
  });
  bursts_.ForEach([&](Slot channel, Slot, const Presence&) { rivals.AddCaller(slot, channel); });
}

void ServiceModel::FindContestedLinks(const Rivals& rivals) {
  for (Step& step : steps_) {
    for (Link& link : step.links())
      link.set_contested(link.calls_per_anchor() <
                         kMostStrays * rivals.MostCallsAfter(step.after(), link.channel()));
  }
}

size_t ServiceModel::TakeSample(size_t requests) {
  // Every request of a quiet service, and a share of a busy one's, so that its rare calls show too.
  constexpr size_t kMature = 10000;
  constexpr size_t kSparsest = 64;
  constexpr float kNewestSpan = 0.1F;
  requests_in_span_ =
      std::lerp(requests_in_span_, static_cast<float>(requests), sampled_ == 0 ? 1 : kNewestSpan);
  size_t links = 0;
  for (const Step& step : steps_) links += std::ranges::count_if(step.links(), &Link::genuine);
  waits_.ForEach([&](Slot, const WaitLink& link) { links += link.presence.genuine() ? 1 : 0; });
  // Each link makes a request costlier to trace. A service with none probably makes no calls.
  const size_t one_in = links == 0 ? kSparsest : std::min(6 + links, kSparsest);
  const size_t sample = (sampled_ < kMature ? 200 : 50) + requests / one_in;
  sampled_ += std::min(sample, requests);
  return std::min(sample, requests);
}

bool ServiceModel::too_quiet() const {
  constexpr float kRequestsInSpan = 6;
  return requests_in_span_ <= kRequestsInSpan;
}

size_t ServiceModel::TakeLessons(size_t sample) {
  constexpr float kLessonsAtFullPace = 4000;
  constexpr float kLeastPace = 0.125F;
  const float pace = std::clamp(kLessonsAtFullPace / (lessons_ + 1), kLeastPace, 1.0F);
  const float before = std::floor(lessons_);
  lessons_ += pace * static_cast<float>(sample);
  const auto lessons = static_cast<size_t>(lessons_ - before);
  lessons_ = std::min(lessons_, kLessonsAtFullPace / kLeastPace + lessons_ - std::floor(lessons_));
  return std::min(lessons, sample);
}

}  // namespace ripplemap
