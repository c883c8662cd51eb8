#include "mesh/truth/timing.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "mesh/model/semantics.h"

namespace ripplemesh {
namespace {

constexpr size_t kSamples = 256;
constexpr size_t kNormals = 8192;
// Of a call's repeats only this many are sampled, and the rest taken to be like them.
constexpr uint32_t kRepeatsSampled = 16;

double Mean(const std::vector<float>& samples) {
  return std::accumulate(samples.begin(), samples.end(), 0.0) / kSamples;
}

Lag Describe(std::vector<float> samples) {
  std::ranges::sort(samples);
  const double mean = Mean(samples);
  double squares = 0;
  for (const float sample : samples) squares += (sample - mean) * (sample - mean);
  return {.median_ms = samples[kSamples / 2],
          .spread_ms = std::sqrt(squares / kSamples),
          .width_ms = samples[kSamples * 9 / 10] - samples[kSamples / 10]};
}

}  // namespace

Timing::Timing(const Mesh& snapshot)
    : mesh_(snapshot),
      graph_(snapshot),
      durations_(graph_.size() * snapshot.sites.size()),
      normals_(kNormals) {
  std::normal_distribution<double> normal;
  std::ranges::generate(normals_, [&] { return normal(random_); });
  for (const uint32_t id : graph_.CalleesFirst()) {
    for (const uint32_t host : mesh_.services[graph_.ServiceOf(id)].hosts) {
      Durations& in_site = durations_[id * mesh_.sites.size() + mesh_.hosts[host].site];
      if (in_site.reply_ms.empty()) in_site = Sample(graph_.endpoint(id).steps, host);
    }
  }
  for (const Client& client : mesh_.clients) {
    double total_ms = 0;
    for (const uint32_t host : client.hosts) total_ms += Sample(client.steps, host).mean_busy_ms;
    mean_run_ms_.push_back(total_ms / static_cast<double>(client.hosts.size()));
  }
}

Timing::Durations Timing::Sample(const std::vector<Step>& steps, uint32_t host) {
  Durations durations;
  std::vector<float> elapsed_ms(kSamples);
  for (const Step& step : steps) {
    if (std::holds_alternative<ReplyStep>(step) && durations.reply_ms.empty())
      durations.reply_ms = elapsed_ms;
    const auto* group = std::get_if<CallsStep>(&step);
    if (group != nullptr && !group->calls.empty() && !lags_.contains(&group->calls.front())) {
      const Lag lag = Describe(elapsed_ms);
      for (const Call& call : group->calls) lags_.emplace(&call, lag);
    }
    std::ranges::transform(elapsed_ms, SampleStep(step, host), elapsed_ms.begin(), std::plus());
  }
  durations.mean_busy_ms = Mean(elapsed_ms);
  if (durations.reply_ms.empty()) durations.reply_ms = std::move(elapsed_ms);
  return durations;
}

std::vector<float> Timing::SampleStep(const Step& step, uint32_t host) {
  std::vector<float> taken_ms(kSamples);
  if (const auto* work = std::get_if<WorkStep>(&step)) {
    std::ranges::generate(
        taken_ms, [&] { return work->median_ms * std::exp(work->sigma * normals_[random_() % kNormals]); });
  } else if (const auto* batch = std::get_if<BatchStep>(&step)) {
    std::ranges::generate(taken_ms, [&] { return batch->period_ms * Uniform(); });
  } else if (const auto* group = std::get_if<CallsStep>(&step)) {
    for (const Call& call : group->calls) {
      if (call.wait) SampleCall(call, host, taken_ms);
    }
  }
  return taken_ms;
}

void Timing::SampleCall(const Call& call, uint32_t host, std::vector<float>& longest_ms) {
  const std::vector<uint32_t> servers =
      EligibleHosts(mesh_, mesh_.services[call.service], mesh_.hosts[host].site);
  const uint32_t repeats = std::min(call.count, kRepeatsSampled);
  for (float& longest : longest_ms) {
    if (Uniform() >= call.probability) continue;
    double total_ms = 0;
    for (uint32_t repeat = 0; repeat < repeats; ++repeat) {
      const uint32_t server = servers[random_() % servers.size()];
      const uint32_t round_trips =
          Uniform() < call.reuse ? 1 : 2 + mesh_.services[call.service].handshake_turns;
      total_ms += round_trips * RoundTripMs(mesh_, host, server) +
                  At(graph_.Target(call), mesh_.hosts[server].site).reply_ms[random_() % kSamples];
    }
    longest = std::max(longest, static_cast<float>(total_ms * call.count / repeats));
  }
}

}  // namespace ripplemesh
