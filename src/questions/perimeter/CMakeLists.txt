find_package(yaml-cpp REQUIRED)
ripple_library(perimeter DEPS query traffic yaml-cpp)
