// What hooks run on the nodes. Failures throw Error.
#pragma once

#include "roles/chart/volumes.h"

namespace ripplemap::chart {

// Runs a pod once for each folder, on its node, and waits until all have succeeded. `verb` says what they do.
// In the manifest, @NUMBER@ is the server, @NODE@ its node, and @TOP@/@REST@ the folder, where @REST@ has two
// names.
void RunErrands(Release& release, const std::string& manifest, std::string_view verb,
                const std::vector<Folder>& folders);

// Waits until the pods of some components, such as "server,agent", have ended. Returns one that hasn't.
std::optional<std::string> AwaitEnd(Release& release, std::string_view components);

// Runs the DaemonSet that removes what agents have left, until each node that answers is clean.
void SweepNodes(Release& release, const std::string& manifest);

// Ends whatever earlier hooks have left running, so that none of it acts on a later install. That includes
// the sweeper of 0.4.0, which deletes the servers' folders whenever a node starts.
void EndLeftovers(Release& release, std::string_view own_hook);

}  // namespace ripplemap::chart
