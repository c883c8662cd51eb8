ripple_library(mesh_failover DEPS etcd mesh_bench)
