find_package(TBB REQUIRED GLOBAL)
ripple_library(sim_traffic CORES 4 DEPS budget engine_governor engine_recording mesh_arrivals mesh_model mesh_truth sim_method TBB::tbb)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_compile_options(sim_traffic PRIVATE -mprfchw)  # or PrefetchToWrite is a plain prefetch
endif()
