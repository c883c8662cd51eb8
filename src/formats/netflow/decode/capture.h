#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "formats/netflow/decode/flow.h"
#include "plumbing/base/address.h"

namespace ripplemap::netflow {

using MessageVisitor =
    std::function<void(const Address& exporter, Session session, std::string_view message)>;

// Visits the messages in a file, in order. The file is a pcap or pcapng capture, whose UDP datagrams that
// start like flow exports are visited, or else raw messages from one exporter, with the address ::.
// Throws Error if the file can't be read.
void ReadCapture(const std::filesystem::path& file, const MessageVisitor& visit);

}  // namespace ripplemap::netflow
