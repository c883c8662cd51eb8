#pragma once

namespace ripplemap {

// For a Repeater's step that does not return while all is well: its earlier failures are over. Does nothing
// on other threads.
void NoteStepWorks();

}  // namespace ripplemap
