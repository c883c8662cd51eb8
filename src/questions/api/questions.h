#pragma once

#include <string>
#include <vector>

#include "questions/api/route.h"

namespace ripplemap::api {

// The API's routes, with the indexes that they share. Commands, the page and the HTTP API all get their
// answers here. Thread-safe.
class Questions {
 public:
  // `control` must outlive it. `reverse_dns` is as ReverseDns takes it.
  Questions(Control& control, bool live, const std::string& reverse_dns);

  const std::vector<Route>& routes() const { return routes_; }
  // `name` is the last part of a path that a reader may use. Throws what Control does.
  Reply Ask(const std::string& name, Query query) const;

 private:
  std::vector<Route> routes_;
};

}  // namespace ripplemap::api
