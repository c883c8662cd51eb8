// What the hooks must report on every kernel. The checks follow the calling process, and need a loopback that
// is up.
#pragma once

namespace ripplemap {

// Throws Error, with a line for each check that has failed.
void CheckHooks();

}  // namespace ripplemap
