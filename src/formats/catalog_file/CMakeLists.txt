find_package(nlohmann_json REQUIRED)
ripple_library(catalog_file DEPS catalog yaml_documents nlohmann_json::nlohmann_json csv utf8proc absl::strings)
ripple_fuzzer(catalog DEPS catalog_file)
