// Blocking sockets in the calling thread's network namespace. Failures throw Error.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>

#include "plumbing/base/address.h"
#include "plumbing/base/descriptor.h"

namespace ripplemap {

// On all addresses of both families.
Descriptor Listen(uint16_t port, int type = SOCK_STREAM);
Descriptor Connect(const std::string& address, uint16_t port, int type = SOCK_STREAM, uint16_t from_port = 0,
                   const Address& from = {});

}  // namespace ripplemap
