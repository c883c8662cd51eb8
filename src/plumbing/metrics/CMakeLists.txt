pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
ripple_library(metrics DEPS base http PkgConfig::prometheus PkgConfig::httplib)
