find_package(spdlog REQUIRED)
ripple_library(base DEPS fmt::fmt absl::hash absl::strings absl::time spdlog::spdlog Threads::Threads utf8proc
  PkgConfig::xxhash)
