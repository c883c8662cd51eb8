find_package(pugixml REQUIRED)
ripple_library(query DEPS answers_proto catalog control mapfile absl::strings pugixml::pugixml utf8proc)
