#include "roles/collector/server/reply_index.h"

#include <algorithm>
#include <cstring>

#include "plumbing/base/error.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

// Detectors ask for the newest span at about the same time, and one that is behind asks for each only once.
constexpr size_t kKeptSpans = 4;
// Of older spans every piece is sent, as if none were a copy.
constexpr size_t kSpansOfCopies = 12;

bool IsWhole(const pb::Piece& piece) {
  const auto count = static_cast<uint32_t>(piece.batches_size());
  return !piece.lossy() && count != 0 && piece.sealed_batches() == count &&
         *piece.batches().rbegin() == count - 1;
}

}  // namespace

std::shared_ptr<ReplyIndex::Span> ReplyIndex::Acquire(Key key) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Span>& span = spans_[key];
  if (!span) span = std::make_shared<Span>();
  span->last_used = ++uses_;
  if (spans_.size() > kKeptSpans) {
    spans_.erase(
        std::ranges::min_element(spans_, {}, [](const auto& entry) { return entry.second->last_used; }));
  }
  return span;
}

void ReplyIndex::NoteCopy(const BatchHeader& header) {
  if (!header.seal) return;
  const std::scoped_lock lock(mutex_);
  copies_[header.piece.span].emplace(header.piece.host, header.piece.boot);
  if (copies_.size() > kSpansOfCopies) copies_.erase(copies_.begin());
}

bool ReplyIndex::IsCopy(const PieceId& id) {
  const std::scoped_lock lock(mutex_);
  const auto span = copies_.find(id.span);
  return span != copies_.end() && span->second.contains(std::pair(id.host, id.boot));
}

void ReplyIndex::Add(const pb::Piece& listed, Span& span) {
  const PieceId id = {.span = listed.span(), .host = listed.host(), .boot = listed.boot()};
  if (span.pieces.contains(id)) return;
  auto piece = std::make_unique<Piece>(Piece{.id = id});
  std::vector<ClientReplies> tables;
  try {
    for (const uint32_t index : listed.batches()) {
      std::optional<std::string> head = store_.Read(id, index, /*head_only=*/true);
      if (!head) return;
      std::ranges::copy(RepliesByClient(piece->heads.emplace_back(*std::move(head))),
                        std::back_inserter(tables));
    }
    piece->sensor = CheckHead(piece->heads.front()).header.sensor;
  } catch (const Error& error) {
    LogWarning("reply trials can't be read", {{"host", id.host}, {"cause", error.what()}});
    return;
  }
  for (const auto& [client, table] : tables) {
    (client.IsLoopback() ? span.over_loopback[id.host] : span.by_client[client])
        .push_back({piece.get(), table});
  }
  span.pieces.emplace(id, std::move(piece));
}

// The span's pieces are listed again only while some seal is not accounted for.
void ReplyIndex::CatchUp(Key key, Span& span) {
  const auto [id, without_copies] = key;
  pb::ListRequest list;
  list.set_first_span(id);
  list.set_end_span(id + 1);
  list.mutable_only();
  if ((*store_.List(list).mutable_seals())[id] == span.seals_indexed) return;
  list.clear_only();
  const pb::Inventory inventory = store_.List(list);
  span.seals_indexed = 0;
  for (const pb::Piece& piece : inventory.pieces()) {
    const PieceId name = {id, piece.host(), piece.boot()};
    const bool wanted = piece.has_replies() && !(without_copies && IsCopy(name));
    if (wanted && IsWhole(piece)) Add(piece, span);
    const bool indexed = !wanted || span.pieces.contains(name);
    if (piece.lossy() || (IsWhole(piece) && indexed)) ++span.seals_indexed;
  }
}

pb::ReplyTrials ReplyIndex::Find(const pb::ReplyTrialsRequest& request) {
  if (request.span() < 0 || request.span() >= kMaxSpan || request.addresses().size() % sizeof(Address) != 0) {
    throw Error("a request for reply trials is malformed");
  }
  const Key key(request.span(), request.without_copies());
  const std::shared_ptr<Span> span = Acquire(key);
  const std::scoped_lock lock(span->mutex);
  CatchUp(key, *span);

  pb::ReplyTrials reply;
  absl::flat_hash_map<const Piece*, pb::ReplyTrials::Server*> servers;
  const auto add = [&](const auto& index, const auto& client) {
    const auto found = index.find(client);
    if (found == index.end()) return;
    for (const Entry& entry : found->second) {
      pb::ReplyTrials::Server*& server = servers[entry.piece];
      if (server == nullptr) {
        server = reply.add_servers();
        server->set_host(entry.piece->id.host);
        server->set_boot(entry.piece->id.boot);
        server->set_sensor(static_cast<uint32_t>(entry.piece->sensor));
      }
      pb::ReplyTrials::Table& table = *server->add_tables();
      table.set_count(entry.table.count);
      table.set_rows(entry.table.bytes.data(), entry.table.bytes.size());
    }
  };
  for (size_t at = 0; at < request.addresses().size(); at += sizeof(Address)) {
    Address address;
    std::memcpy(address.bytes.data(), &request.addresses()[at], sizeof address);
    add(span->by_client, address);
  }
  for (const std::string& host : request.hosts()) add(span->over_loopback, host);
  return reply;
}

}  // namespace ripplemap
