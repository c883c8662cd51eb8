#pragma once

#include <string>

#include "mesh/model/mesh.h"

namespace ripplemesh {

// The statistics by which a mesh is Kestrel-shaped, at the start of its traffic. Shares are from 0 to 1,
// and rates are requests a second.
struct Shape {
  double services = 0;
  double instances = 0;
  double hosts = 0;
  double endpoints_per_service = 0;
  double entry_share = 0;
  double leaf_share = 0;
  double limited_share = 0;
  double multiplexed_share = 0;
  double handshake_share = 0;
  double shared_process_share = 0;

  double rate = 0;
  double rate_p10 = 0;
  double rate_median = 0;
  double rate_p99 = 0;
  double rate_most = 0;
  double connections = 0;

  double edges = 0;
  double due_share = 0;
  double pooled_share = 0;
  double waited_share = 0;
  double markable_share = 0;
  double colocated_share = 0;  // of edges whose ends have a host in common
  double sidecar_share = 0;    // and all hosts
  double decoys = 0;
  double depth = 0;
  double callees_median = 0;  // among services that call
  double callees_mean = 0;
  double callees_p99 = 0;
  double callers_most = 0;
  double top_callee_share = 0;  // of edges, that lead to the top 1% of services

  // Shares of due edges.
  double later_share = 0;
  double spread_over_5_ms = 0;
  double spread_over_20_ms = 0;
  double width_over_5_ms = 0;
  double width_over_20_ms = 0;
};

Shape MeasureShape(const Mesh& mesh);

// A table, with Kestrel's figures alongside.
std::string FormatShape(const Shape& shape);

}  // namespace ripplemesh
