# Bundles page/ with Debian's D3 and Dagre, and embeds the result in the library.
find_program(ESBUILD esbuild REQUIRED)
set(RIPPLEMAP_NODE_PATH /usr/share/nodejs CACHE PATH "The folder that holds the d3-* and dagre modules")

file(GLOB_RECURSE page CONFIGURE_DEPENDS page/*)
set(bundle ${CMAKE_CURRENT_BINARY_DIR}/app.js)
add_custom_command(
  OUTPUT ${bundle}
  COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${RIPPLEMAP_NODE_PATH}
          ${ESBUILD} ${CMAKE_CURRENT_SOURCE_DIR}/page/main.tsx --bundle --minify --log-level=warning --outfile=${bundle}
  DEPENDS ${page})

ripple_library(web_page)
target_compile_definitions(web_page PRIVATE PAGE_DIR="${CMAKE_CURRENT_SOURCE_DIR}/page" BUNDLE="${bundle}")
set_source_files_properties(page.cc PROPERTIES OBJECT_DEPENDS ${bundle})
# A compiler cache doesn't see the files that the assembler includes.
set_target_properties(web_page PROPERTIES CXX_COMPILER_LAUNCHER "")
