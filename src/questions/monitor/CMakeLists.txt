ripple_library(monitor DEPS engine_health metrics monitoring_proto report)
