#include "formats/netflow/ingest/flow_rows.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstring>
#include <vector>

#include "plumbing/base/error.h"

namespace ripplemap::netflow {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr uint64_t kFormat = 1;
constexpr size_t kLongestRow = 192;  // with its message's and its shape's

// The number with which each row begins.
enum Code : uint8_t { kNextMessage, kNextShape, kFirstShape };

enum class Ends : uint8_t { kIpv4, kIpv6, kSameAddresses, kReversed };

// Which fields follow in a row. Few flows differ in these or in their flags, so each combination is stored
// once, as a shape.
struct Form {
  Ends ends = Ends::kIpv4;
  bool has_start = false;
  bool has_reverse_start = false;
  bool has_end = false;
  bool in_milliseconds = false;
  bool translated = false;
  bool has_reverse_flags = false;
  uint8_t reverse_flags = 0;
};

static_assert(sizeof(Flow) == 152, "a new field of Flow must be stored, in a new version of the rows");

// Visits the small fields of a shape in their stored order, each with its width in bits.
template <typename SomeFlow, typename SomeForm, typename Visit>
void ForEachTrait(SomeFlow& flow, SomeForm& form, Visit visit) {
  const auto each = [&](int bits, auto&... fields) { (visit(fields, bits), ...); };
  each(8, flow.protocol, flow.tcp_flags, form.reverse_flags);
  each(2, form.ends, flow.initiator, flow.counted, flow.reverse_counted);
  each(1, form.has_start, form.has_reverse_start, form.has_end, form.in_milliseconds, form.translated,
       form.has_reverse_flags);
  each(1, flow.denied, flow.two_way, flow.ended, flow.waited, flow.has_forward, flow.has_reverse,
       flow.one_packet, flow.unclear);
}

struct Writer {
  uint8_t* at;

  void Number(uint64_t number) { at = CodedOutputStream::WriteVarint64ToArray(number, at); }
  void Step(Micros from, Micros to, bool in_milliseconds = false) {
    const Micros step = to - from;
    Number(WireFormatLite::ZigZagEncode64(in_milliseconds ? step / kMillisecond : step));
  }
  template <typename... Values>
  void Raw(const Values&... values) {
    ((std::memcpy(at, &values, sizeof values), at += sizeof values), ...);
  }
};

class Reader {
 public:
  explicit Reader(std::string_view bytes)
      : in_(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) {}

  bool at_end() { return in_.ExpectAtEnd(); }
  uint64_t Number() {
    uint64_t number = 0;
    Check(in_.ReadVarint64(&number));
    return number;
  }
  // It wraps, so no stored value is undefined.
  Micros Step(Micros from, bool in_milliseconds = false) {
    const auto step = static_cast<uint64_t>(WireFormatLite::ZigZagDecode64(Number()));
    return static_cast<Micros>(from + step * (in_milliseconds ? kMillisecond : 1));
  }
  template <typename... Values>
  void Raw(Values&... values) {
    constexpr int kBytes = (sizeof values + ...);
    const void* start = nullptr;
    int left = 0;
    in_.GetDirectBufferPointerInline(&start, &left);
    Check(left >= kBytes);
    const auto* at = static_cast<const char*>(start);
    ((std::memcpy(&values, at, sizeof values), at += sizeof values), ...);
    in_.Skip(kBytes);
  }
  FlowRowsHead Head() {
    if (Number() != kFormat) throw Error("stored flows have an unknown format");
    return {.due = static_cast<SpanId>(Number()), .flows = Number()};
  }

  static void Check(bool sound) {
    if (!sound) throw Error("stored flows are damaged");
  }

 private:
  CodedInputStream in_;
};

std::pair<Flow, Form> ReadShape(Reader& in) {
  auto shape = std::pair(Flow(), Form());
  uint64_t traits = in.Number();
  ForEachTrait(shape.first, shape.second, [&]<typename Field>(Field& field, int bits) {
    field = static_cast<Field>(traits & ((1U << bits) - 1));
    traits >>= bits;
  });
  if (shape.second.has_reverse_flags) shape.first.reverse_tcp_flags = shape.second.reverse_flags;
  shape.first.sampling = in.Number();
  shape.first.unit = static_cast<Micros>(in.Number());
  return shape;
}

void ReadEnds(Reader& in, const Form& form, const Flow& last, Flow& flow) {
  const bool reversed = form.ends == Ends::kReversed;
  if (form.ends == Ends::kIpv4) {
    uint32_t source = 0;
    uint32_t destination = 0;
    in.Raw(source, destination);
    flow.source = Address::FromV4(source);
    flow.destination = Address::FromV4(destination);
  } else if (form.ends == Ends::kIpv6) {
    in.Raw(flow.source, flow.destination);
  } else {
    flow.source = reversed ? last.destination : last.source;
    flow.destination = reversed ? last.source : last.destination;
  }
  flow.source_port = last.destination_port;
  flow.destination_port = last.source_port;
  if (!reversed) in.Raw(flow.source_port, flow.destination_port);
  flow.real_destination = flow.destination;
  flow.real_destination_port = flow.destination_port;
  if (form.translated)
    in.Raw(flow.real_destination, flow.real_destination_port, flow.translated_source,
           flow.translated_source_port);
}

}  // namespace

[[gnu::flatten]] void FlowRowWriter::Add(size_t exporter, Micros arrived, const Flow& flow) {
  const bool reversed = flow.source_port == last_.destination_port &&
                        flow.destination_port == last_.source_port && flow.source == last_.destination &&
                        flow.destination == last_.source;
  const bool same = flow.source == last_.source && flow.destination == last_.destination;
  const Micros start = flow.start.value_or(last_.start);
  const auto is_whole = [](Micros step) { return step % kMillisecond == 0; };
  const Form form = {
      .ends = reversed                                        ? Ends::kReversed
              : same                                          ? Ends::kSameAddresses
              : flow.source.IsV4() && flow.destination.IsV4() ? Ends::kIpv4
                                                              : Ends::kIpv6,
      .has_start = flow.start.has_value(),
      .has_reverse_start = flow.reverse_start.has_value(),
      .has_end = flow.end.has_value(),
      .in_milliseconds = is_whole(start - last_.start) && is_whole(flow.end.value_or(start) - start) &&
                         is_whole(flow.reverse_start.value_or(start) - start),
      .translated = flow.real_destination != flow.destination || flow.translated_source != Address() ||
                    flow.real_destination_port != flow.destination_port || flow.translated_source_port != 0,
      .has_reverse_flags = flow.reverse_tcp_flags.has_value(),
      .reverse_flags = flow.reverse_tcp_flags.value_or(0)};
  uint64_t traits = 0;
  int width = 0;
  ForEachTrait(flow, form, [&](const auto& field, int bits) {
    traits |= static_cast<uint64_t>(field) << std::exchange(width, width + bits);
  });

  if (buffer_.size() < used_ + kLongestRow) buffer_.resize(2 * (used_ + kLongestRow));
  auto* const first = reinterpret_cast<uint8_t*>(buffer_.data());
  Writer out = {first + used_};
  if (exporter != last_.exporter || arrived != last_.arrived) {
    out.Number(kNextMessage);
    out.Number(exporter);
    out.Step(last_.arrived, arrived);
  }
  const auto [shape, added] =
      shapes_.try_emplace({traits, uint64_t{flow.sampling} << 32 | flow.unit}, shapes_.size());
  if (added) {
    for (const uint64_t number : {uint64_t{kNextShape}, traits, uint64_t{flow.sampling}}) out.Number(number);
    out.Number(flow.unit);
  }
  out.Number(kFirstShape + shape->second);
  if (form.ends == Ends::kIpv4) out.Raw(flow.source.ToV4(), flow.destination.ToV4());
  if (form.ends == Ends::kIpv6) out.Raw(flow.source, flow.destination);
  if (!reversed) out.Raw(flow.source_port, flow.destination_port);
  if (form.translated)
    out.Raw(flow.real_destination, flow.real_destination_port, flow.translated_source,
            flow.translated_source_port);
  if (flow.start) out.Step(last_.start, start, form.in_milliseconds);
  if (flow.reverse_start) out.Step(start, *flow.reverse_start, form.in_milliseconds);
  if (flow.end) out.Step(start, *flow.end, form.in_milliseconds);
  used_ = out.at - first;
  ++flows_;
  // One by one, since g++ builds a whole one in pieces on the stack, and copying that stalls the processor.
  last_.exporter = exporter;
  last_.arrived = arrived;
  last_.start = start;
  last_.source = flow.source;
  last_.destination = flow.destination;
  last_.source_port = flow.source_port;
  last_.destination_port = flow.destination_port;
}

std::string FlowRowWriter::Take(SpanId due) {
  std::array<uint8_t, kLongestRow> head{};
  Writer out = {head.data()};
  for (const uint64_t number : {kFormat, static_cast<uint64_t>(due), uint64_t{flows_}}) out.Number(number);
  std::string rows(head.data(), out.at);
  rows.append(buffer_, 0, used_);
  used_ = flows_ = 0;
  last_ = {};
  shapes_.clear();
  return rows;
}

FlowRowsHead ReadFlowRowsHead(std::string_view rows) { return Reader(rows).Head(); }

[[gnu::flatten]] void ReadFlowRows(
    std::string_view rows,
    const std::function<void(size_t exporter, Micros arrived, std::span<Flow> flows)>& visit) {
  Reader in(rows);
  in.Head();
  std::vector<std::pair<Flow, Form>> shapes;
  std::vector<Flow> flows;
  Flow last;  // only its ends count
  size_t exporter = 0;
  Micros arrived = 0;
  Micros start = 0;
  while (!in.at_end()) {
    const uint64_t code = in.Number();
    if (code == kNextMessage) {
      if (!flows.empty()) last = flows.back();
      if (!flows.empty()) visit(exporter, arrived, flows);
      flows.clear();
      exporter = in.Number();
      arrived = in.Step(arrived);
    } else if (code == kNextShape) {
      shapes.push_back(ReadShape(in));
    } else {
      Reader::Check(code - kFirstShape < shapes.size());
      const auto& [blank, form] = shapes[code - kFirstShape];
      Flow& flow = flows.emplace_back(blank);
      ReadEnds(in, form, flows.size() > 1 ? flows[flows.size() - 2] : last, flow);
      if (form.has_start) flow.start = start = in.Step(start, form.in_milliseconds);
      if (form.has_reverse_start) flow.reverse_start = in.Step(start, form.in_milliseconds);
      if (form.has_end) flow.end = in.Step(start, form.in_milliseconds);
    }
  }
  if (!flows.empty()) visit(exporter, arrived, flows);
}

}  // namespace ripplemap::netflow
