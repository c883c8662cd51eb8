// The TLS beneath rpc.h.
#pragma once

#include <grpcpp/security/credentials.h>
#include <grpcpp/security/server_credentials.h>

#include <memory>
#include <string_view>

#include "plumbing/pki/identity.h"
#include "plumbing/rpc/server_standing.h"

namespace ripplemap {

// Parsing a certificate costs more than most calls do.
std::optional<Holder> CachedHolderOf(std::string_view certificate);

// The highest Holder::since among the keys of that identity which this process has talked with, or 0.
Micros LatestKeySeen(const Identity& identity);

// For a certificate that a handshake has verified. OK if it names somebody who is not revoked, and then
// fills `identity`.
grpc::Status CheckStanding(std::string_view certificate, Identity& identity);

std::shared_ptr<grpc::ServerCredentials> ServerTls(const Credentials& credentials, bool needs_certificate);
// `credentials` may have only an authority. A `server` with no name stands for any of its role.
std::shared_ptr<grpc::ChannelCredentials> ClientTls(const Credentials& credentials, const Identity& server,
                                                    std::shared_ptr<ServerStanding> standing);
// Accepts any server.
std::shared_ptr<grpc::ChannelCredentials> TrustingTls();

}  // namespace ripplemap
