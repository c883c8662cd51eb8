// Reads and writes mesh files. docs/internals/mesh.md explains the format.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "mesh/model/mesh.h"

namespace ripplemesh {

inline constexpr int kMeshFormat = 1;

// Throws ripplemap::Error, naming the file, the field and the cause, unless the mesh is valid.
Mesh LoadMesh(const std::filesystem::path& path);

// The same for a file's text. Errors name the field and the cause.
Mesh ParseMesh(std::string_view text);

// The text of a mesh file, one host, service or client a line, without the fields that have their default.
std::string FormatMesh(const Mesh& mesh);

}  // namespace ripplemesh
