// A service's ports, as people type them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "engine/catalog/catalog.h"

namespace ripplemap::catalog_file {

using Listener = pb::Catalog::Listener;

// Reads a list of "[shared] [ADDRESS:]PORT[/tcp|/udp]", which may be empty. Throws Error.
std::vector<Listener> ParsePorts(std::string_view text);
// The inverse for one, without its host.
std::string FormatPort(const Listener& listener);

// Reads "tcp", "udp" or "both", in any case. Returns false for anything else.
bool ParseProtocol(const std::string& text, Listener::Protocol& protocol);

// All of the service's listeners, starting with the one that its `port` is short for.
std::vector<Listener> ListenersOf(const pb::Catalog::Service& service);
void AddListener(const Listener& listener, pb::Catalog::Service& service);

// Moves each service's first listener to its `port`, if it is nothing but a port.
void ShortenPorts(pb::Catalog& catalog);

// The ports of the service's instance on `host`, as text.
std::vector<std::string> PortsOn(const pb::Catalog::Host& host, const pb::Catalog::Service& service,
                                 const Catalog& catalog);

}  // namespace ripplemap::catalog_file
