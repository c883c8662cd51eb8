ripple_library(api DEPS http monitor perimeter report reverse_dns pki tasks web_page TEST_DEPS PkgConfig::httplib)
ripple_fuzzer(requests DEPS api)
ripple_fuzzer(saved_map DEPS api)
