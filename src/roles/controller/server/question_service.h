#pragma once

#include "plumbing/base/request_scope.h"
#include "proto/questions.grpc.pb.h"
#include "questions/api/questions.h"
#include "questions/source/packing.h"
#include "roles/controller/server/serve.h"

namespace ripplemap::controller {

// Answers commands. `questions` must outlive it.
class QuestionService final : public pb::Questions::Service {
 public:
  explicit QuestionService(const api::Questions& questions) : questions_(questions) {}

  grpc::Status Ask(grpc::ServerContext* context, const pb::Question* question, pb::Answer* answer) override {
    return Serve(context, {Role::kReader, Role::kOperator}, answer, [&] {
      const RequestScope scope([&] { return context->IsCancelled(); });
      api::Query query;
      for (const auto& argument : question->arguments()) {
        RequestScope::Check();
        query.emplace(argument.name(), argument.value());
      }
      const api::Reply reply = questions_.Ask(question->name(), std::move(query));
      pb::Answer packed;
      packed.set_body(Pack(reply.body));
      packed.set_version(reply.version);
      return packed;
    });
  }

 private:
  const api::Questions& questions_;
};

}  // namespace ripplemap::controller
