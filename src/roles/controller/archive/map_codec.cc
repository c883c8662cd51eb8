#include "roles/controller/archive/map_codec.h"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <bit>
#include <map>
#include <vector>

#include "proto/archive.pb.h"
#include "questions/source/packing.h"

namespace ripplemap::controller {
namespace {

// No message begins with a 0, so a reader of format 1 fails on it.
constexpr std::string_view kFormat2("\0\2", 2);

// Replaces each traffic figure by what `swap` returns for it, one kind of figure after another.
template <typename Swap>
void SwapFigures(pb::Map& map, Swap swap) {
  for (pb::Unexplained& entry : *map.mutable_unexplained())
    entry.set_connections_per_s(swap(entry.connections_per_s()));
  for (pb::Unexplained& entry : *map.mutable_unexplained()) entry.set_share(swap(entry.share()));
  for (pb::Unresolved& entry : *map.mutable_unresolved()) entry.set_statistic(swap(entry.statistic()));
  std::map<std::string_view, double*> by_service;
  for (auto& [service, rate] : *map.mutable_requests_per_s()) by_service[service] = &rate;
  for (const auto& [service, rate] : by_service) *rate = swap(*rate);
}

void AddFigures(const std::vector<uint64_t>& figures, pb::MapParts& parts) {
  absl::flat_hash_map<uint64_t, uint32_t> counts;
  for (const uint64_t figure : figures) ++counts[figure];
  std::vector<std::pair<uint32_t, uint64_t>> commonest_first;
  for (const auto& [figure, count] : counts) commonest_first.emplace_back(count, figure);
  std::ranges::sort(commonest_first, std::greater());
  absl::flat_hash_map<uint64_t, uint32_t> places;
  for (const auto& [count, figure] : commonest_first) {
    places[figure] = parts.values_size();
    parts.add_values(std::bit_cast<double>(figure));
  }
  for (const uint64_t figure : figures) parts.add_picks(places[figure]);
}

}  // namespace

std::string EncodeMap(pb::Map map) {
  std::vector<uint64_t> figures;
  SwapFigures(map, [&](double figure) {
    figures.push_back(std::bit_cast<uint64_t>(figure));
    return 0.0;
  });
  pb::MapParts parts;
  *parts.mutable_map() = std::move(map);
  AddFigures(figures, parts);

  std::string bytes(kFormat2);
  google::protobuf::io::StringOutputStream sink(&bytes);
  google::protobuf::io::CodedOutputStream stream(&sink);
  stream.SetSerializationDeterministic(true);  // so that equal parts of two maps are equal bytes
  parts.SerializeToCodedStream(&stream);
  stream.Trim();
  return bytes;
}

pb::Map DecodeMap(std::string_view bytes) {
  if (!bytes.starts_with(kFormat2)) return ParseMessage<pb::Map>(bytes);
  auto parts = ParseMessage<pb::MapParts>(bytes.substr(kFormat2.size()));
  auto pick = parts.picks().begin();
  SwapFigures(*parts.mutable_map(), [&](double) {
    if (pick == parts.picks().end() || *pick >= static_cast<uint32_t>(parts.values_size()))
      throw Error("a stored map lacks some of its figures");
    return parts.values(static_cast<int>(*pick++));
  });
  return std::move(*parts.mutable_map());
}

}  // namespace ripplemap::controller
