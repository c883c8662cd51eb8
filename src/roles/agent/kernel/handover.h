#pragma once

#include <filesystem>

#include "roles/agent/kernel/netlink.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// Carries the budgets across a clean stop, which leaves no programs in the kernel. It is one file for each
// network namespace, in a folder that lasts as long as the kernel runs, whatever happens to the agent's disk:
//   no file        no agent has run here, unless the namespace bears the mark of one
//   empty file     an agent is running or was killed; only the kernel knows its holds
//   anything else  the state of one that stopped. handover.cc gives the format
class Handover {
 public:
  // Creates the folder, and removes other namespaces' expired files. `route` must outlive this. Throws Error.
  Handover(const std::filesystem::path& folder, Netlink& route);

  // For what else the namespace's next agent should know.
  std::filesystem::path FileFor(const std::string& topic) const { return file_.string() + "." + topic; }
  // Fills new programs' maps. Returns false if there may have been holds that the file doesn't tell of.
  bool Restore(Programs& programs) const;
  // Must be called before the first hold.
  void MarkRunning() const;
  // Must be called after the last hold.
  void Save(const Programs& programs) const;

 private:
  std::filesystem::path file_;
  Netlink& route_;
};

}  // namespace ripplemap
