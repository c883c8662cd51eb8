find_package(TBB REQUIRED GLOBAL)
ripple_library(sim_traffic DEPS budget mesh_arrivals mesh_model mesh_truth sim_method TBB::tbb)
