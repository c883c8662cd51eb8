// A consumer's next message to its broker stands for its answer. A loop in the background of a server looks
// the same, and so does all of a standby instance. So only a whole service can be a consumer.
#pragma once

#include "engine/mapper/seen/inventory.h"

namespace ripplemap {

// Whether any instance has had a request in the last day, from the network or over a Unix socket.
bool TakesRequests(ServiceId service, const Catalog& catalog, const Inventory& inventory);
// Whether it takes none, and agents have watched all of its instances for long enough to tell.
bool IsConsumer(ServiceId service, const Catalog& catalog, const Inventory& inventory, Micros now);

}  // namespace ripplemap
