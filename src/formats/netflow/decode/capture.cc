#include "formats/netflow/decode/capture.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>
#include <pcap/pcap.h>
#include <pcap/sll.h>
#include <pcap/vlan.h>

#include <memory>

#include "formats/netflow/decode/decoder.h"
#include "plumbing/base/file.h"

namespace ripplemap::netflow {
namespace {

template <typename Header>
Header Peek(const Cursor& packet) {
  Header header{};
  packet.rest().copy(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

bool StartsLikeExport(std::string_view bytes) {
  const auto protocol = Cursor(bytes).Read<uint16_t>();
  return protocol == kNetflow5 || protocol == kNetflow9 || protocol == kIpfix;
}

// Returns whether an IP packet may follow.
bool SkipLinkHeader(int link, Cursor& packet) {
  uint16_t type = ETHERTYPE_IP;
  if (link == DLT_NULL || link == DLT_LOOP) {
    packet.Read<uint32_t>();
  } else if (link == DLT_LINUX_SLL2) {
    type = Cursor(packet.Take(SLL2_HDR_LEN)).Read<uint16_t>();
  } else if (link == DLT_EN10MB || link == DLT_LINUX_SLL) {
    packet.Take((link == DLT_EN10MB ? ETHER_HDR_LEN : SLL_HDR_LEN) - sizeof type);
    while ((type = packet.Read<uint16_t>()) == ETHERTYPE_VLAN) packet.Take(VLAN_TAG_LEN - sizeof type);
  } else if (link != DLT_RAW && link != DLT_IPV4 && link != DLT_IPV6) {
    throw Error("the link type {} is not supported", pcap_datalink_val_to_description_or_dlt(link));
  }
  return type == ETHERTYPE_IP || type == ETHERTYPE_IPV6;
}

// The source of a packet that starts a UDP datagram.
std::optional<Address> SkipIpHeader(Cursor& packet) {
  if (const auto v4 = Peek<ip>(packet); v4.ip_v == IPVERSION) {
    packet.Take(v4.ip_hl * sizeof(uint32_t));
    if (v4.ip_p != IPPROTO_UDP || (ntohs(v4.ip_off) & IP_OFFMASK) != 0) return std::nullopt;
    return Address::FromV4(ntohl(v4.ip_src.s_addr));
  }
  const auto v6 = Peek<ip6_hdr>(packet);
  packet.Take(sizeof v6);
  if (v6.ip6_nxt != IPPROTO_UDP) return std::nullopt;
  return Address{std::to_array(v6.ip6_src.s6_addr)};
}

void ReadPackets(std::string& bytes, const MessageVisitor& visit) {
  std::array<char, PCAP_ERRBUF_SIZE> cause{};
  FILE* stream = fmemopen(bytes.data(), bytes.size(), "r");
  if (stream == nullptr) throw Error("it is empty");
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> capture(pcap_fopen_offline(stream, cause.data()),
                                                               pcap_close);
  if (!capture) {
    std::fclose(stream);
    throw Error("not NetFlow v5, NetFlow v9, IPFIX or a packet capture ({})", cause.data());
  }
  pcap_pkthdr* header = nullptr;
  const u_char* data = nullptr;
  int result = 0;
  while ((result = pcap_next_ex(capture.get(), &header, &data)) == 1) {
    Cursor packet({reinterpret_cast<const char*>(data), header->caplen});
    if (!SkipLinkHeader(pcap_datalink(capture.get()), packet)) continue;
    const std::optional<Address> source = SkipIpHeader(packet);
    const auto udp = Peek<udphdr>(packet);
    packet.Take(sizeof(udphdr));
    const std::string_view payload = packet.Take(ntohs(udp.len) - sizeof udp);
    if (source && StartsLikeExport(payload)) visit(*source, ntohs(udp.source), payload);
  }
  if (result != PCAP_ERROR_BREAK) throw Error("{}", pcap_geterr(capture.get()));
}

}  // namespace

void ReadCapture(const std::filesystem::path& file, const MessageVisitor& visit) {
  std::string bytes = ReadFile(file);
  if (StartsLikeExport(bytes)) {
    for (Cursor messages(bytes); messages.rest().find_first_not_of('\0') != std::string_view::npos;) {
      visit({}, 0, messages.Take(MessageLength(messages.rest()).value_or(messages.rest().size())));
    }
    return;
  }
  try {
    ReadPackets(bytes, visit);
  } catch (const Error& error) {
    throw Error("{}: {}", file.native(), error.what());
  }
}

}  // namespace ripplemap::netflow
