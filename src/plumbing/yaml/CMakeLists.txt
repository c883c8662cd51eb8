find_package(yaml-cpp REQUIRED)
ripple_library(yaml_documents DEPS base yaml-cpp)
