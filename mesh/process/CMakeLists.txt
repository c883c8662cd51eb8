# Stand-in services and clients. They read the mesh's plain structs, and link no Ripplemap code.
ripple_library(mesh_process DEPS mesh_arrivals Threads::Threads)
# This version of Asio does not know that clang has standard coroutines.
target_compile_definitions(mesh_process PUBLIC ASIO_HAS_CO_AWAIT ASIO_HAS_STD_COROUTINE)
