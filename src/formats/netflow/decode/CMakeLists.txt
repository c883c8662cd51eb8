pkg_check_modules(pcap REQUIRED IMPORTED_TARGET GLOBAL libpcap)
ripple_library(netflow_decode DEPS base netflow_proto PkgConfig::pcap PkgConfig::xxhash)
ripple_fuzzer(flow_files DEPS netflow_decode)
