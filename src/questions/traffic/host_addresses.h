// Tells which recorded addresses mean the same on every host. A bridge's and its containers' don't, since
// each host may have the same ones, so each host is judged by its own records.
#pragma once

#include <set>
#include <string>

#include "questions/traffic/traffic.h"

namespace ripplemap::traffic {

// Those that the host has shown to be its own, and has used with another machine. One that is in doubt is
// given only if the host could not be listed otherwise.
std::set<Address> OuterAddresses(const std::string& name, const Host& host, const Catalog& known);

// Those that some host has reached on another machine.
std::set<Address> RoutedAddresses(const Traffic& traffic);

}  // namespace ripplemap::traffic
