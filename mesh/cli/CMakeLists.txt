find_package(mimalloc REQUIRED)
ripple_program(ripplemesh DEPS
  base
  faults_trial
  mapfile
  mesh_baselines
  mesh_bench
  mesh_estate
  mesh_failover
  mesh_generate
  mesh_machines
  mesh_run
  mesh_score
  mimalloc
  sim_report
)
