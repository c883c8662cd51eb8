// gRPC's timers sleep through Abseil, which turns every timeout into a time of day. When the clock is set
// back they oversleep by as much, and deadlines and reconnections stop.
#pragma once

namespace ripplemap {

// Wakes each of gRPC's threads whose timeout has passed by the steady clock. It then works out a new one, as
// after any spurious wake-up. Call it every so often. Thread-safe.
void WakeOverdueWaits();

}  // namespace ripplemap
