ripple_library(engine_span DEPS catalog analysis_proto absl::btree)
