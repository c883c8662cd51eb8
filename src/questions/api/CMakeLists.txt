pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
ripple_library(api DEPS http perimeter report pki tasks web_page TEST_DEPS PkgConfig::httplib)
