pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
pkg_check_modules(metrics_http REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
ripple_library(metrics DEPS base http PkgConfig::prometheus PkgConfig::metrics_http)
