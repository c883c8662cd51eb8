find_package(nlohmann_json REQUIRED)
ripple_library(kubernetes_testing DEPS kubernetes pki nlohmann_json::nlohmann_json PkgConfig::httplib)
