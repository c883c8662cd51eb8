ripple_library(api DEPS http perimeter report reverse_dns pki tasks web_page TEST_DEPS PkgConfig::httplib)
