#include "formats/netflow/ingest/streams.h"

#include <algorithm>

namespace ripplemap::netflow {
namespace {

constexpr size_t kMaxStreams = Decoder::kMaxDomains;

bool GoesOn(const Stream& stream) {
  return stream.has_flows && stream.beside_newest &&
         stream.export_time - *stream.beside_newest > Streams::kLongestHandover;
}

// A successor may have no flows to send yet. One that ran beside the stream and sent none has another job.
bool CanStandFor(const Stream& other, const Stream& stream) {
  return (other.has_flows && stream.has_flows) ||
         other.began >= stream.export_time - Streams::kLongestHandover;
}

}  // namespace

Streams::Streams(const pb::ExporterMemory& memory) {
  for (const uint32_t domain : memory.flow_domains()) ++processes_[domain];
}

template <typename Fits>
size_t Streams::CountIn(uint32_t domain, Fits fits) const {
  size_t count = 0;
  for (auto entry = all_.lower_bound({domain, 0, 0});
       entry != all_.end() && std::get<0>(entry->first) == domain; ++entry)
    count += fits(entry->second);
  return count;
}

Stream& Streams::Of(const Header& header, Micros now) {
  if (const auto known = all_.find(KeyOf(header)); known != all_.end()) return known->second;
  if (all_.size() >= kMaxStreams) {
    all_.erase(std::ranges::min_element(
        all_, {}, [](const auto& entry) { return std::pair(entry.second.awaited, entry.second.heard_in); }));
  }
  for (auto& [key, other] : all_) {
    if (std::get<0>(key) == header.domain) other.beside_newest.reset();
  }
  Stream& stream = all_[KeyOf(header)];
  stream.began = now;
  return stream;
}

void Streams::NoteHeard(Stream& stream, const Message& message, Micros now) {
  const bool went_on = GoesOn(stream);
  const bool had_flows = stream.has_flows;
  stream.has_flows |= message.flows > 0;
  stream.export_time = std::min(message.header.export_time, now);
  stream.heard = now;
  stream.heard_in = message.number;
  stream.awaited = true;
  // What was held up on its way says nothing of how long its process has run.
  if (!stream.beside_newest) stream.beside_newest = std::max(stream.export_time, now - kSecond);
  const uint32_t domain = message.header.domain;
  if (!stream.has_flows || (had_flows && (went_on || !GoesOn(stream)))) return;
  if (processes_.size() >= kMaxStreams && !processes_.contains(domain)) return;
  size_t& processes = processes_[domain];
  processes = std::max({processes, size_t{1}, CountIn(domain, GoesOn)});
}

bool Streams::IsReplaced(uint32_t domain, const Stream& stream) const {
  const auto processes = processes_.find(domain);
  return CountIn(domain, [&](const Stream& other) {
           return other.awaited && other.heard_in > stream.heard_in && CanStandFor(other, stream);
         }) >= (stream.has_flows && processes != processes_.end() ? processes->second : 1);
}

std::optional<Micros> Streams::RetireSilent(Micros now, Micros delay) {
  std::optional<Micros> missing_until;
  for (auto& [key, stream] : all_) {
    const Micros silence = now - stream.heard;
    if (!stream.awaited) continue;
    if (silence <= kLongestSilence && (silence <= delay || !IsReplaced(std::get<0>(key), stream))) continue;
    stream.awaited = false;
    stream.beside_newest.reset();
    stream.ticks.clear();
    missing_until = std::max(missing_until.value_or(0), silence > kLongestSilence ? now : stream.heard);
  }
  return missing_until;
}

bool Streams::LacksAProcess() const {
  return std::ranges::any_of(processes_, [&](const auto& entry) {
    const auto stands = [&](const Stream& stream) {
      const auto is_left_open = [&](const Stream& old) {
        return !old.awaited && old.has_flows && !CanStandFor(stream, old);
      };
      return stream.awaited && (stream.has_flows || CountIn(entry.first, is_left_open) == 0);
    };
    return CountIn(entry.first, stands) < entry.second;
  });
}

std::vector<uint32_t> Streams::FlowDomains() const {
  std::vector<uint32_t> domains;
  for (const auto& [domain, count] : processes_) domains.insert(domains.end(), count, domain);
  return domains;
}

}  // namespace ripplemap::netflow
