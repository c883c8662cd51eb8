#include "clients/collector/sum_calls.h"

#include "formats/records/codec.h"
#include "plumbing/base/error.h"
#include "plumbing/rpc/rpc.h"
#include "plumbing/tasks/in_parallel.h"
#include "proto/collector.grpc.pb.h"
#include "proto/sums.grpc.pb.h"

namespace ripplemap {
namespace {

constexpr Micros kSurveyTimeout = kMinute;
constexpr Micros kSumTimeout = 30 * kMinute;  // just after an upgrade, it must read the batches
constexpr Micros kSiftTimeout = 10 * kSecond;

}  // namespace

SiteSums SumSite(const CollectorSet& collectors, std::set<size_t> absent, SpanRun spans) {
  pb::ListRequest request;
  request.set_first_span(spans.lower());
  request.set_end_span(spans.upper());
  std::set<size_t> failed;
  std::string cause;
  // Returns whether all answered.
  const auto ask = [&](const std::function<grpc::Status(size_t, pb::Sums::Stub&)>& call) {
    std::vector<grpc::Status> statuses(collectors.size());
    InParallel(collectors.size(), collectors.size(), [&](size_t i) {
      if (!absent.contains(i)) statuses[i] = call(i, *pb::Sums::NewStub(collectors[i].channel));
    });
    for (size_t i = 0; i < collectors.size(); ++i) {
      if (statuses[i].ok()) continue;
      cause = fmt::format("; {}: {}", collectors[i].name, statuses[i].error_message());
      if (!failed.insert(i).second) absent.insert(i);
    }
    return std::ranges::all_of(statuses, &grpc::Status::ok);
  };
  while (absent.size() < collectors.size()) {
    std::vector<pb::Holdings> holdings(collectors.size());
    if (!ask([&](size_t i, auto& stub) {
          const auto context = Within(kSurveyTimeout);
          collectors[i].badge.Show(*context);
          return stub.Survey(context.get(), request, &holdings[i]);
        }))
      continue;
    SiteSums site = {.plan = PlanSums(holdings)};
    std::vector<pb::SumReply> replies(collectors.size());
    const auto sum = [&](size_t i, pb::Sums::Stub& stub) {
      const auto context = Within(kSumTimeout);
      collectors[i].badge.Show(*context);
      const auto reader = stub.Sum(context.get(), site.plan.requests[i]);
      for (pb::SumReply part; reader->Read(&part);) replies[i].MergeFrom(part);
      return reader->Finish();
    };
    if (!ask(sum)) continue;
    for (size_t i = 0; i < collectors.size(); ++i) {
      if (!holdings[i].loose().caught_up())
        (absent.contains(i) ? site.listing.unreachable : site.listing.catching_up)
            .push_back(collectors[i].name);
      site.listing.Merge(i, holdings[i].loose());
      for (pb::Stint& stint : *replies[i].mutable_stints()) site.sums.push_back(std::move(stint));
      for (const auto& [span, count] : replies[i].batches()) site.batches[span] += count;
    }
    return site;
  }
  throw Error("no collector answers{}", cause);
}

std::map<PieceId, std::vector<Batch>> ReadSifted(const CollectorSet& collectors,
                                                 const std::vector<const PieceCopies*>& pieces,
                                                 const std::set<Destination>& sockets) {
  std::map<size_t, pb::ReadRequest> requests;
  for (const PieceCopies* piece : pieces) {
    for (const auto& [index, holders] : piece->holders) {
      pb::Piece& wanted = *requests[holders[piece->id.boot % holders.size()]].add_pieces();
      wanted.set_host(piece->id.host);
      wanted.set_span(piece->id.span);
      wanted.set_boot(piece->id.boot);
      wanted.add_batches(index);
    }
  }
  std::map<PieceId, std::vector<Batch>> read;
  for (auto& [position, request] : requests) {
    for (const Destination& to : sockets) {
      pb::ReadRequest::Socket& socket = *request.add_sockets();
      socket.set_address(to.address.bytes.data(), to.address.bytes.size());
      socket.set_port(to.port);
    }
    const auto context = Within(kSiftTimeout);
    collectors[position].badge.Show(*context);
    const auto reader = pb::Collector::NewStub(collectors[position].channel)->Read(context.get(), request);
    for (pb::ReadReply reply; reader->Read(&reply);) {
      for (const std::string& bytes : reply.batches()) {
        Batch batch = DecodeBatch(bytes);
        read[batch.header.piece].push_back(std::move(batch));
      }
    }
    reader->Finish();
  }
  for (const PieceCopies* piece : pieces) {
    if (read[piece->id].size() != piece->holders.size()) read.erase(piece->id);
  }
  return read;
}

}  // namespace ripplemap
