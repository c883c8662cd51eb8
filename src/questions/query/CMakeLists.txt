find_package(pugixml REQUIRED)
pkg_check_modules(psl REQUIRED IMPORTED_TARGET GLOBAL libpsl)
ripple_library(query DEPS answers_proto ranking_proto catalog catalog_file control engine_health engine_stats mapfile absl::strings pugixml::pugixml PkgConfig::psl PkgConfig::xxhash)
