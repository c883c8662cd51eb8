ripple_library(api DEPS http perimeter report pki tasks web_page TEST_DEPS PkgConfig::httplib)
