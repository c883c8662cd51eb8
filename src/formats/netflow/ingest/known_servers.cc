#include "formats/netflow/ingest/known_servers.h"

#include <algorithm>

namespace ripplemap::netflow {
namespace {

constexpr int kMostInANote = 12'000;  // under 450 KB
constexpr size_t kV4Bytes = 4;

}  // namespace

KnownServers::Entry* KnownServers::EntryOf(const Socket& socket) {
  return entries_.size() < kMostSockets || contains(socket) ? &entries_[socket] : nullptr;
}

void KnownServers::Note(const Socket& socket, Micros now) {
  Entry* entry = EntryOf(socket);
  if (entry == nullptr || std::abs(now - entry->minute * kMinute) < kRenewal) return;
  entry->minute = now / kMinute;
  if (!std::exchange(entry->is_news, true)) news_.push_back(socket);
}

void KnownServers::ForgetOld(Micros now) {
  absl::erase_if(entries_, [&](const auto& entry) { return now - entry.second.minute * kMinute > kMemory; });
  std::erase_if(news_, [this](const Socket& socket) { return !contains(socket); });
}

void KnownServers::Renew(Micros now) {
  for (const auto& [socket, entry] : entries_) Note(socket, now);
}

void KnownServers::TakeNews(google::protobuf::RepeatedPtrField<pb::IntakeNote::Server>& servers) {
  for (; !news_.empty() && servers.size() < kMostInANote; news_.pop_back()) {
    const auto& [exporter, to] = news_.back();
    Entry& entry = entries_.at(news_.back());
    entry.is_news = false;
    pb::IntakeNote::Server& server = *servers.Add();
    const auto& bytes = to.address.bytes;
    server.set_exporter(exporter);
    server.mutable_address()->assign(to.address.IsV4() ? bytes.end() - kV4Bytes : bytes.begin(), bytes.end());
    server.set_port(to.port);
    server.set_udp(to.udp);
    server.set_seen_minute(entry.minute);
  }
}

void KnownServers::Recall(const Socket& socket, uint32_t minute) {
  if (Entry* entry = EntryOf(socket)) entry->minute = std::max(entry->minute, minute);
}

void KnownServers::Recall(size_t exporter, const pb::IntakeNote::Server& server) {
  Address address = Address::FromV4(0);
  if (server.address().size() != kV4Bytes && server.address().size() != address.bytes.size()) return;
  std::ranges::copy_backward(server.address(), address.bytes.end());
  Recall({exporter, {address, static_cast<uint16_t>(server.port()), server.udp()}}, server.seen_minute());
}

void KnownServers::Merge(const KnownServers& other) {
  for (const auto& [socket, entry] : other.entries_) Recall(socket, entry.minute);
}

}  // namespace ripplemap::netflow
