ripple_library(mesh_estate DEPS mesh_bench mesh_machines)
