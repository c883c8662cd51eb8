find_package(TBB REQUIRED GLOBAL)
ripple_library(tasks DEPS base absl::synchronization TBB::tbb)
