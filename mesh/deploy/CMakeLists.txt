ripple_library(mesh_deploy DEPS
  catalog_file cluster collector_client config control mapfile mesh_lab mesh_process mesh_score metrics PkgConfig::httplib
)
add_dependencies(mesh_deploy ripplemesh-clock ripplemesh-process)
