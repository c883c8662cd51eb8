#pragma once

#include <map>
#include <string>
#include <vector>

#include "formats/catalog_file/ports.h"

namespace ripplemap::catalog_file {

// Turns the ports in a sheet's rows, which are each about some instances, into their services' listeners.
class SheetPorts {
 public:
  struct Row {
    std::vector<std::string> hosts;
    std::vector<Listener> ports;
    std::string address;  // if the row gives its host exactly one
  };

  void Add(const std::string& service, Row row);

  // An instance with no port of its own takes those of its service's first row that has any. Services that
  // have the same port on one host, each beside another address, listen on those addresses.
  void AddTo(pb::Catalog& catalog) const;

 private:
  std::map<std::string, std::vector<Row>> rows_;  // by service; only those with ports
};

}  // namespace ripplemap::catalog_file
