pkg_check_modules(pcap REQUIRED IMPORTED_TARGET GLOBAL libpcap)
ripple_library(mesh_audit DEPS base PkgConfig::pcap TEST_DEPS budget)
