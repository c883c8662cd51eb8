ripple_library(perimeter DEPS query traffic absl::int128 yaml_documents PkgConfig::xxhash)
ripple_fuzzer(rules_in_force DEPS perimeter)
