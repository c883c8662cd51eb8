#include "formats/netflow/decode/files.h"

#include <fmt/format.h>

#include <limits>
#include <map>
#include <tuple>

#include "formats/netflow/decode/capture.h"
#include "formats/netflow/decode/decoder.h"
#include "formats/netflow/decode/sequence.h"

namespace ripplemap::netflow {
namespace {

struct Source {
  Decoder decoder{std::numeric_limits<size_t>::max()};  // what waits is no larger than the files
  std::map<std::tuple<Session, uint16_t, uint32_t>, Sequence> sequences;
};

struct Tally {
  size_t first_message = 0;
  size_t count = 0;

  void Add(size_t message) {
    if (count++ == 0) first_message = message;
  }
  std::string Describe(const std::string& file, std::string_view cause) const {
    return fmt::format("{}: message {}{}: {}", file, first_message,
                       count > 1 ? fmt::format(" and {} more", count - 1) : "", cause);
  }
};

void DecodeFile(const std::string& file, const std::function<void(const Flow&)>& visit,
                std::map<Address, Source>& sources, DecodeReport& report) {
  std::map<std::string_view, Tally> unread;
  Tally gaps;
  size_t number = 0;
  const auto decode = [&](const CapturedMessage& captured) {
    Source& source = sources[captured.exporter];
    if (captured.opens_session) source.decoder.ForgetTemplates(captured.session);
    std::vector<Flow> flows;
    const Message message = source.decoder.Decode(captured.bytes, flows, captured.session);
    for (const Flow& flow : flows) visit(flow);
    ++number;
    if (const char* cause = message.fault != nullptr ? message.fault : message.unread)
      unread[cause].Add(number);
    const Header& header = message.header;
    Sequence& sequence = source.sequences[{header.session, header.protocol, header.domain}];
    if (message.fault != nullptr || message.doubt != nullptr) {
      sequence = {};  // its records can't be counted
    } else if (sequence.Follow(message) == Continuity::kLoss) {
      gaps.Add(number);
    }
  };
  for (const std::string& why : ReadCapture(file, decode))
    report.left_out.push_back(fmt::format("{}: {}", file, why));
  for (const auto& [cause, tally] : unread) report.left_out.push_back(tally.Describe(file, cause));
  if (gaps.count > 0)
    report.notes.push_back(gaps.Describe(file, "its sequence number shows that some before it are missing"));
}

}  // namespace

DecodeReport DecodeFiles(const std::vector<std::string>& files,
                         const std::function<void(const Flow&)>& visit) {
  std::map<Address, Source> sources;
  DecodeReport report;
  for (const std::string& file : files) DecodeFile(file, visit, sources, report);
  size_t waiting = 0;
  for (auto& [address, source] : sources)
    waiting += source.decoder.waiting_sets() + source.decoder.TakeAbandonedSets();
  if (waiting > 0)
    report.left_out.push_back(fmt::format("sets left out, since their templates never came: {}", waiting));
  return report;
}

}  // namespace ripplemap::netflow
