ripple_library(mesh_bench DEPS cluster collector_client collector_sums control_client detector leader_proto mesh_generate mesh_score metrics netflow_ingest
  shipping sim_loop sim_method tasks absl::random_random)
