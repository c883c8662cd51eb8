ripple_library(api DEPS http monitor perimeter report pki tasks web_page TEST_DEPS PkgConfig::httplib)
