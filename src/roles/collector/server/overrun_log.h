#pragma once

#include "clients/collector/overrun_book.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// A collector's book of overruns, which is kept on its disk.
class OverrunLog : public OverrunBook {
 public:
  // The references must outlive it.
  OverrunLog(Disk& disk, const Clock& clock);

  // If it has changed. For one thread. A failure is left for the next call to mend.
  void Save();

 private:
  Disk& disk_;
  uint64_t saved_ = 0;  // the revision
};

}  // namespace ripplemap
