find_package(yaml-cpp REQUIRED)
ripple_library(perimeter DEPS query traffic absl::int128 yaml-cpp PkgConfig::xxhash)
