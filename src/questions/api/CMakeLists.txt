pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
find_package(OpenSSL REQUIRED)
ripple_library(api DEPS perimeter report pki tasks web_page OpenSSL::SSL TEST_DEPS PkgConfig::httplib)
