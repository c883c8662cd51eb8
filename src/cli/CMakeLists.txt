pkg_check_modules(tcmalloc REQUIRED IMPORTED_TARGET libtcmalloc_minimal)
ripple_program(ripplemap DEPS
  agent
  api
  base
  chart
  cluster
  collector_server
  control_client
  controller_server
  detector
  mapfile
  netflow_decode
  node
  verify
  PkgConfig::tcmalloc
)
