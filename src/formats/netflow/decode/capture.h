#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <string_view>

#include "formats/netflow/decode/flow.h"
#include "plumbing/base/address.h"

namespace ripplemap::netflow {

struct CapturedMessage {
  Address exporter;
  Session session = 0;
  bool opens_session = false;  // the first of a TCP connection
  std::string_view bytes;
};
using MessageVisitor = std::function<void(const CapturedMessage& message)>;

// Visits the messages in a file, in order. The file is a pcap or pcapng capture, whose UDP datagrams and TCP
// streams that start like flow exports are visited, or else raw messages from one exporter, with the address
// ::. Returns a sentence for each kind of export that it had to leave out. Throws Error if the file can't be
// read.
[[nodiscard]] std::set<std::string> ReadCapture(const std::filesystem::path& file,
                                                const MessageVisitor& visit);

}  // namespace ripplemap::netflow
