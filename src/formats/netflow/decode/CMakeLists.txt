pkg_check_modules(pcap REQUIRED IMPORTED_TARGET GLOBAL libpcap)
find_package(nlohmann_json REQUIRED)
ripple_library(netflow_decode DEPS base netflow_proto PkgConfig::pcap TEST_DEPS nlohmann_json::nlohmann_json)
