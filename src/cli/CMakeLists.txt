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
)
