ripple_library(report DEPS query catalog_file)
