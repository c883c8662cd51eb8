ripple_library(mesh_failover DEPS mesh_bench)
