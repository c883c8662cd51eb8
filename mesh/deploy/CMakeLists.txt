pkg_check_modules(deploy_http REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
ripple_library(mesh_deploy DEPS
  catalog_file cluster collector_client config control mapfile mesh_lab mesh_process mesh_score metrics PkgConfig::deploy_http
)
add_dependencies(mesh_deploy ripplemesh-clock ripplemesh-process)
