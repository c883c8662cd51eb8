ripple_library(engine_mapper DEPS engine_stats mapper_state_proto plan_proto tasks absl::btree PkgConfig::xxhash)
