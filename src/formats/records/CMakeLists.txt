ripple_library(records DEPS engine_span absl::int128 PkgConfig::xxhash utf8proc TEST_DEPS records_testing)
ripple_fuzzer(batch DEPS records_testing)
