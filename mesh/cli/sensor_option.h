#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "mesh/model/mesh_file.h"
#include "mesh/model/semantics.h"
#include "plumbing/base/command_line.h"

namespace ripplemesh {

inline void AddSensorOption(CLI::App& command, std::string& sensor) {
  command.add_option("--sensor", sensor, "What every host records, whatever the mesh file says")
      ->check(CLI::IsMember(std::vector<std::string>(kSensorNames.begin(), kSensorNames.end())));
}

// With an empty `sensor`, each host keeps its own.
inline Mesh LoadMeshWithSensor(const std::filesystem::path& path, const std::string& sensor) {
  Mesh mesh = LoadMesh(path);
  for (Host& host : mesh.hosts) {
    host.sensor = ParseSensor(sensor).value_or(host.sensor);
    host.exported &= sensor.empty();
  }
  return mesh;
}

}  // namespace ripplemesh
