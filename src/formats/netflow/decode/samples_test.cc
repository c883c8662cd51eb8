// What a real exporter, softflowd, makes of a known connection.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <boost/asio/ip/udp.hpp>

#include "formats/netflow/decode/builder.h"
#include "formats/netflow/decode/decoder.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemap::netflow {
namespace {

using boost::asio::ip::udp;

constexpr uint32_t kClient = 0x0a000001;
constexpr uint32_t kServer = 0x0a000002;
constexpr uint16_t kClientPort = 40000;
constexpr uint16_t kServerPort = 5432;
constexpr Micros kGap = 10 * kMillisecond;
constexpr std::array<uint8_t, 4> kFlags = {TH_SYN, TH_SYN | TH_ACK, TH_ACK | TH_PUSH, TH_ACK | TH_FIN};

// A capture in which the client and the server take turns.
std::string Conversation(Micros start) {
  std::string file = Bytes(0xa1b2c3d4'00020004, 8) + Bytes(0, 8) + Bytes(65535, 4) + Bytes(1, 4);
  for (size_t i = 0; i < kFlags.size(); ++i) {
    const std::string ends =
        i % 2 == 0 ? Bytes(kClient, 4) + Bytes(kServer, 4) + Bytes(kClientPort, 2) + Bytes(kServerPort, 2)
                   : Bytes(kServer, 4) + Bytes(kClient, 4) + Bytes(kServerPort, 2) + Bytes(kClientPort, 2);
    const std::string frame = Bytes(0, 12) + Bytes(0x0800'4500, 4) + Bytes(40, 2) + Bytes(0, 5) +
                              Bytes(IPPROTO_TCP, 1) + Bytes(0, 2) + ends + Bytes(0, 8) + Bytes(0x50, 1) +
                              Bytes(kFlags[i], 1) + Bytes(0, 6);
    const Micros time = start + static_cast<Micros>(i) * kGap;
    file += Bytes(time / kSecond, 4) + Bytes(time % kSecond, 4) + Bytes(frame.size(), 4) +
            Bytes(frame.size(), 4) + frame;
  }
  return file;
}

struct Setting {
  std::vector<std::string> arguments;
  Micros unit = 0;  // of the start times
  bool two_way = false;
};

class Softflowd : public testing::TestWithParam<Setting> {
 protected:
  std::vector<Flow> Export(const std::string& capture) {
    const TemporaryFolder folder;
    WriteFile(folder.path() / "capture", capture);
    boost::asio::io_context io;
    udp::socket socket(io, {boost::asio::ip::address_v4::loopback(), 0});
    std::vector<std::string> command = {
        "softflowd", "-d",
        "-c",        "none",
        "-r",        folder.path() / "capture",
        "-n",        fmt::format("127.0.0.1:{}", socket.local_endpoint().port())};
    command.insert(command.end(), GetParam().arguments.begin(), GetParam().arguments.end());
    RunProgram(command);
    Decoder decoder;
    std::vector<Flow> flows;
    do {
      std::string message(UINT16_MAX, '\0');
      message.resize(socket.receive(boost::asio::buffer(message)));
      EXPECT_STREQ(decoder.Decode(message, flows, 1).fault, nullptr);
    } while (flows.empty() && !HasFailure());
    return flows;
  }
};

TEST_P(Softflowd, RecordsDecodeToTheConnectionThatItSaw) {
  const Micros start = SystemClock().Now();
  const std::vector<Flow> flows = Export(Conversation(start));
  ASSERT_EQ(flows.size(), GetParam().two_way ? 1 : 2);
  const Flow& flow = flows[0];
  EXPECT_EQ(flow.source, Address::FromV4(kClient));
  EXPECT_EQ(flow.destination, Address::FromV4(kServer));
  EXPECT_EQ(flow.source_port, kClientPort);
  EXPECT_EQ(flow.destination_port, kServerPort);
  EXPECT_EQ(flow.protocol, IPPROTO_TCP);
  EXPECT_EQ(flow.tcp_flags, kFlags[0] | kFlags[2]);
  EXPECT_EQ(GetParam().two_way ? flow.reverse_tcp_flags : flows[1].tcp_flags, kFlags[1] | kFlags[3]);
  EXPECT_EQ(flow.unit, GetParam().unit);
  EXPECT_LE(std::abs(flow.start.value_or(0) - start), 2 * flow.unit);
  EXPECT_LE(std::abs(flow.end.value_or(0) - start - 3 * kGap), 2 * flow.unit);
}

INSTANTIATE_TEST_SUITE_P(
    Formats, Softflowd,
    testing::Values(Setting{.arguments = {"-v", "5"}, .unit = kMillisecond},
                    Setting{.arguments = {"-v", "9"}, .unit = kSecond},
                    Setting{.arguments = {"-v", "10"}, .unit = kMillisecond},
                    Setting{.arguments = {"-v", "10", "-A", "sec"}, .unit = kSecond},
                    Setting{.arguments = {"-v", "10", "-A", "milli"}, .unit = kMillisecond},
                    Setting{.arguments = {"-v", "10", "-A", "micro"}, .unit = 1},
                    Setting{.arguments = {"-v", "10", "-A", "nano"}, .unit = 1},
                    Setting{.arguments = {"-v", "10", "-A", "micro", "-b"}, .unit = 1, .two_way = true}));

}  // namespace
}  // namespace ripplemap::netflow
