find_package(pugixml REQUIRED)
ripple_library(query DEPS answers_proto catalog control engine_stats mapfile absl::strings pugixml::pugixml PkgConfig::xxhash)
