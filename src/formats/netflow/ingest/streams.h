#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "formats/netflow/decode/sequence.h"
#include "formats/netflow/ingest/tick.h"

namespace ripplemap::netflow {

// One domain's messages from one port.
struct Stream {
  Sequence sequence;
  Micros export_time = 0;
  Micros boot = 0;  // when its uptime was 0, to within a second
  Micros began = 0;
  Micros heard = 0;
  uint64_t heard_in = 0;  // which of the exporter's messages
  bool has_flows = false;
  bool awaited = true;  // not once it has fallen silent
  // Its first export time since the domain's newest stream began.
  std::optional<Micros> beside_newest;
  // The number of the message with which it last began or was unreadable. Older templates are in doubt.
  uint64_t unbroken_from = 0;
  std::map<uint16_t, TickMeter> ticks;  // by template
};

// One exporter's streams, and how many processes send flows in each domain.
//
// A process that restarts or reconnects comes from a new port, and its old stream's last messages may follow
// the new one's first. So a port does not stand for a process. A domain has as many as have been seen to go
// on sending side by side, and any of its streams can stand for each. Not thread safe.
class Streams {
 public:
  static constexpr Micros kLongestSilence = 5 * kMinute;
  static constexpr Micros kLongestHandover = 10 * kSecond;
  using Key = std::tuple<uint32_t, Session, uint16_t>;  // the domain comes first, and the protocol last

  static Key KeyOf(const Header& header) { return {header.domain, header.session, header.protocol}; }

  explicit Streams(const pb::ExporterMemory& memory);

  // The stream may be new. The reference lasts until the next call.
  Stream& Of(const Header& header, Micros now);
  // Call it for each message of the stream but a repeated one.
  void NoteHeard(Stream& stream, const Message& message, Micros now);
  // Stops awaiting the streams that have been silent for `delay` and replaced, or silent for long. Returns
  // until when their traffic may be missing, if there were any.
  std::optional<Micros> RetireSilent(Micros now, Micros delay);

  // Whether streams that were heard later stand for each process of its domain.
  bool IsReplaced(uint32_t domain, const Stream& stream) const;
  // Whether some process that has sent flows has no awaited stream, so its share of the traffic is missing.
  bool LacksAProcess() const;
  // The domain of each such process, heard or not, in order.
  std::vector<uint32_t> FlowDomains() const;

  // Whether any awaited stream fits.
  template <typename Fits>
  bool Any(Fits fits) const {
    for (const auto& [key, stream] : all_) {
      if (stream.awaited && fits(stream)) return true;
    }
    return false;
  }
  bool empty() const {
    return !Any([](const Stream&) { return true; });
  }
  std::map<Key, Stream>& all() { return all_; }
  const std::map<Key, Stream>& all() const { return all_; }

 private:
  template <typename Fits>
  size_t CountIn(uint32_t domain, Fits fits) const;

  std::map<Key, Stream> all_;
  std::map<uint32_t, size_t> processes_;  // by domain
};

}  // namespace ripplemap::netflow
