find_package(nlohmann_json REQUIRED)
ripple_library(mesh_model DEPS catalog engine_span nlohmann_json::nlohmann_json)
add_test(NAME mesh_sources COMMAND ${PROJECT_SOURCE_DIR}/meshes/source/write.py --check)
