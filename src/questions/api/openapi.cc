#include <nlohmann/json.hpp>

#include "proto/answers.pb.h"
#include "questions/api/route.h"

namespace ripplemap::api {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using Json = nlohmann::ordered_json;

// JSON schemas for messages, as ToJson writes them.
class Schemas {
 public:
  Json Refer(const Descriptor& message) {
    if (message.full_name() == "google.protobuf.Timestamp")
      return {{"type", "string"}, {"format", "date-time"}};
    const std::string name = message.full_name().substr(message.file()->package().size() + 1);
    if (all_.emplace(name, Json()).second) all_[name] = Define(message);
    return {{"$ref", "#/components/schemas/" + name}};
  }

  const std::map<std::string, Json>& all() const { return all_; }

 private:
  Json Define(const Descriptor& message) {
    Json properties = Json::object();
    for (int i = 0; i < message.field_count(); ++i)
      properties[message.field(i)->name()] = Field(*message.field(i));
    return {{"type", "object"}, {"properties", properties}};
  }

  Json Field(const FieldDescriptor& field) {
    if (field.is_map())
      return {{"type", "object"}, {"additionalProperties", Value(*field.message_type()->map_value())}};
    return field.is_repeated() ? Json{{"type", "array"}, {"items", Value(field)}} : Value(field);
  }

  Json Value(const FieldDescriptor& field) {
    switch (field.cpp_type()) {
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return Refer(*field.message_type());
      case FieldDescriptor::CPPTYPE_INT32:
      case FieldDescriptor::CPPTYPE_UINT32:
        return {{"type", "integer"}};
      case FieldDescriptor::CPPTYPE_INT64:
      case FieldDescriptor::CPPTYPE_UINT64:
        return {{"type", "string"}, {"format", "int64"}};
      case FieldDescriptor::CPPTYPE_FLOAT:
      case FieldDescriptor::CPPTYPE_DOUBLE:
        return {{"type", "number"}};
      case FieldDescriptor::CPPTYPE_BOOL:
        return {{"type", "boolean"}};
      default:
        return {{"type", "string"}};
    }
  }

  std::map<std::string, Json> all_;
};

Json Describe(const Parameter& parameter) {
  constexpr const char* kTypes[] = {"string", "integer", "boolean", "array"};
  Json schema = {{"type", kTypes[parameter.type]}};
  if (parameter.type == Parameter::kList) schema["items"] = {{"type", "string"}};
  if (!parameter.choices.empty())
    schema.update({{"enum", parameter.choices}, {"default", parameter.choices[0]}});
  return {{"name", parameter.name},
          {"in", "query"},
          {"description", parameter.description},
          {"required", parameter.required},
          {"schema", schema}};
}

Json Describe(const Route& route, Schemas& schemas) {
  Json parameters = Json::array();
  Json content = Json::object();
  if (route.answer != nullptr) content[kJson]["schema"] = schemas.Refer(*route.answer);
  for (const Parameter& parameter : route.parameters) {
    parameters.push_back(Describe(parameter));
    if (parameter.name == "format") content["*/*"]["schema"]["type"] = "string";
  }
  return {{"operationId", route.path.substr(route.path.rfind('/') + 1)},
          {"summary", route.summary},
          {"parameters", parameters},
          {"responses",
           {{"200", {{"description", "The answer."}, {"content", content}}},
            {"default", {{"$ref", "#/components/responses/Failure"}}}}}};
}

// The same operation, with its parameters in a form.
Json AsForm(Json operation) {
  Json form = {{"type", "object"}};
  for (const Json& parameter : operation["parameters"]) {
    Json& field = form["properties"][parameter["name"].get<std::string>()] = parameter["schema"];
    field["description"] = parameter["description"];
    if (parameter["required"]) form["required"].push_back(parameter["name"]);
  }
  operation.erase("parameters");
  operation["operationId"] = operation["operationId"].get<std::string>() + "-by-form";
  operation["requestBody"]["content"]["application/x-www-form-urlencoded"]["schema"] = form;
  return operation;
}

}  // namespace

std::string DescribeAsOpenApi(const std::vector<Route>& routes) {
  Schemas schemas;
  Json api = {{"openapi", "3.0.3"},
              {"info",
               {{"title", "Ripplemap"},
                {"version", "1"},
                {"description", "Either token may GET. Only the operator's may change anything."}}},
              {"security", Json::array({{{"token", Json::array()}}})}};
  for (const Route& route : routes) {
    api["paths"][route.path][route.access == Access::kOperator ? "post" : "get"] = Describe(route, schemas);
    if (route.takes_form) api["paths"][route.path]["post"] = AsForm(Describe(route, schemas));
  }
  Json& components = api["components"];
  components["securitySchemes"]["token"] = {{"type", "http"}, {"scheme", "bearer"}};
  Json& failure = components["responses"]["Failure"];
  failure["description"] =
      "307: send it again. 400: a bad request. 401: no valid token. 403: needs the operator's token. "
      "404: no such name or version. 405: the wrong method. 409: the settings have changed. "
      "413: the body is too long. 431: the header or the address is too long. 500: the server failed. "
      "503: ask again, or ask another controller.";
  failure["content"][kJson]["schema"] = schemas.Refer(*pb::Failure::descriptor());
  components["schemas"] = schemas.all();
  return api.dump(1) + "\n";
}

}  // namespace ripplemap::api
