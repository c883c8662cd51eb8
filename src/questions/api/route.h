// The HTTP API as a table, from which come both its handling and its OpenAPI description.
#pragma once

#include <google/protobuf/descriptor.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "questions/query/graph.h"
#include "questions/query/outside.h"
#include "questions/source/control.h"

namespace ripplemap::api {

inline constexpr char kPathPrefix[] = "/api/v1/";
inline constexpr char kJson[] = "application/json";

enum class Access { kReader, kOperator };

struct Parameter {
  enum Type { kText, kNumber, kFlag, kList };

  std::string name;
  std::string description;
  Type type = kText;
  bool required = false;
  std::vector<std::string> choices;  // if any, the first is the default
};

using Query = std::multimap<std::string, std::string>;

struct Caller {
  Access access;
  uint64_t revision_before = 0;  // the settings had reached this before the request was sent
};

// The request may be older than a change that it would undo. A caller that still wants it must send it again.
class PossiblyLate : public Error {
 public:
  using Error::Error;
};

// One request's arguments, checked against its route's parameters.
class Arguments {
 public:
  // Throws Error for a parameter that is unknown, missing, repeated or malformed.
  Arguments(const std::vector<Parameter>& parameters, Query query, Caller caller);

  bool Has(const std::string& name) const { return query_.contains(name); }
  std::string Text(const std::string& name) const;
  uint32_t Number(const std::string& name, uint32_t otherwise) const;
  bool Flag(const std::string& name) const { return Text(name) == "true"; }
  std::vector<std::string> List(const std::string& name) const;
  const Caller& caller() const { return caller_; }

 private:
  void Check(const Parameter& parameter);

  Query query_;
  Caller caller_;
};

struct Reply {
  std::string body;
  std::string type = kJson;
  int status = 200;
  uint32_t version = 0;  // of the map that it is about, if any
};

// A route that changes something is a POST, and needs the operator's token.
struct Route {
  std::string path;
  std::string summary;
  std::vector<Parameter> parameters;
  const google::protobuf::Descriptor* answer;  // null if the answer is never JSON
  std::function<Reply(const Arguments&)> handle;
  Access access = Access::kReader;
  bool takes_form = false;  // a reader may also POST its parameters, as they can be too long for an address
};

// `control` must outlive them. `live` tells the page whether there is a cluster to operate.
std::vector<Route> MakeRoutes(Control& control, bool live, query::ReverseLookup lookup = {});

std::string DescribeAsOpenApi(const std::vector<Route>& routes);

}  // namespace ripplemap::api
