#include "roles/detector/sums_courier.h"

#include <future>

#include "plumbing/base/error.h"
#include "proto/leader.grpc.pb.h"

namespace ripplemap::detector {

SumsCourier::SumsCourier(const google::protobuf::RepeatedPtrField<pb::Peer>& controllers,
                         const Credentials& credentials) {
  for (const pb::Peer& peer : controllers) {
    controllers_.try_emplace(peer.name(), google::protobuf::RepeatedPtrField<pb::Peer>(&peer, &peer + 1),
                             credentials,
                             /*patience=*/0);
  }
}

std::string SumsCourier::Deliver(const std::vector<SumsPost::Letter>& letters) {
  const auto send_to = [&](const std::string& name) {
    const auto controller = controllers_.find(name);
    if (controller == controllers_.end()) throw Error("the detector's config lacks controller {}", name);
    for (const SumsPost::Letter& letter : letters) {
      if (letter.controller != name) continue;
      controller->second.Call(
          [&](const auto& channel, auto* context) {
            google::protobuf::Empty nothing;
            return pb::Shards::Stub(channel).GiveSums(context, letter.parcel, &nothing);
          },
          kSpanLength);
    }
  };
  std::map<std::string, std::future<void>> trips;
  for (const SumsPost::Letter& letter : letters) {
    if (!trips.contains(letter.controller))
      trips[letter.controller] = std::async(std::launch::async, send_to, letter.controller);
  }
  std::string failure;
  for (auto& [name, trip] : trips) {
    try {
      trip.get();
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  return failure;
}

}  // namespace ripplemap::detector
