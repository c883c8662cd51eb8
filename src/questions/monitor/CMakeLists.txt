ripple_library(monitor DEPS cause_proto engine_health metrics monitoring_proto move_proto report)
