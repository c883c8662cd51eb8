#include "questions/api/questions.h"

#include <algorithm>

#include "questions/dns/reverse_dns.h"

namespace ripplemap::api {

Questions::Questions(Control& control, bool live, const std::string& reverse_dns)
    : routes_(MakeRoutes(control, live, ReverseDns(reverse_dns))) {}

Reply Questions::Ask(const std::string& name, Query query) const {
  const auto route = std::ranges::find(routes_, kPathPrefix + name, &Route::path);
  if (route == routes_.end() || route->access != Access::kReader)
    throw NotFound("this release has no question \"{:.60}\"", name);
  return route->handle(Arguments(route->parameters, std::move(query), {.access = Access::kReader}));
}

}  // namespace ripplemap::api
