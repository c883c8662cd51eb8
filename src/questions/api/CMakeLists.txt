ripple_library(api DEPS http monitor perimeter report reverse_dns pki tasks web_page TEST_DEPS PkgConfig::httplib)
