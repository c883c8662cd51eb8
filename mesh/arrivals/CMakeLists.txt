# When clients run, on real processes and in simulation alike.
find_package(Boost REQUIRED)
ripple_library(mesh_arrivals DEPS Boost::headers)
