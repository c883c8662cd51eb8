#include "questions/api/server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include <atomic>
#include <cstring>
#include <nlohmann/json.hpp>

#include "plumbing/base/log.h"
#include "plumbing/base/request_scope.h"
#include "plumbing/http/http_server.h"
#include "plumbing/tasks/repeater.h"
#include "questions/api/route.h"
#include "questions/query/names.h"
#include "questions/web/page.h"

namespace ripplemap::api {
namespace {

constexpr size_t kReadingThreads = 16;
constexpr size_t kChangingThreads = 4;
constexpr Micros kLongestStuck = 10 * kSecond;

const std::map<std::string, std::string> kHeaders = {
    {"Content-Security-Policy",
     "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
     "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
    {"X-Content-Type-Options", "nosniff"},
    {"Referrer-Policy", "no-referrer"},
    {"Cache-Control", "no-store"}};

// A pb::Failure. The message may quote a request's bytes, which need not be UTF-8.
Reply Fail(int status, const std::string& message, const std::vector<std::string>& suggestions = {}) {
  const nlohmann::json failure = {{"error", message}, {"suggestions", suggestions}};
  return {failure.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), kJson, status};
}

ServerOptions Checked(ServerOptions options) {
  for (std::string* token : {&options.reader_token, &options.operator_token}) {
    absl::StripAsciiWhitespace(token);
    if (!token->empty() && token->size() < kShortestToken)
      throw Error("an API token needs at least {} characters", kShortestToken);
  }
  if (options.reader_token == options.operator_token)
    throw Error("the reader's and the operator's tokens must differ");
  const auto address = Address::Parse(options.listen.host);
  if (!options.tls && !(address && address->IsLoopback())) {
    throw Error("{} is not a loopback address, so serving there needs a certificate", options.listen.host);
  }
  return options;
}

HttpResponse ResponseOf(const HttpRequest& request, Reply reply) {
  HttpResponse response{.status = reply.status, .headers = kHeaders, .body = std::move(reply.body)};
  response.headers["Content-Type"] = reply.type + "; charset=utf-8";
  if (reply.status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  if (reply.status == 307) response.headers["Location"] = request.path;
  return response;
}

Query WithoutBody(const HttpRequest& request) { return request.query; }

Query WithForm(const HttpRequest& request) {
  Query query = request.query;
  query.merge(ParseQuery(request.body));
  return query;
}

// A client may put the revision in a JSON or a form body. Ignoring it there would drop its guard.
Query WithBodysRevision(const HttpRequest& request) {
  constexpr const char* kName = "revision";
  Query query = request.query;
  if (query.contains(kName)) return query;
  const nlohmann::json body = nlohmann::json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  if (body.contains(kName)) {
    query.emplace(kName, body[kName].is_string() ? body[kName].get<std::string>() : body[kName].dump());
  } else if (const Query form = ParseQuery(request.body); form.contains(kName)) {
    query.insert(*form.find(kName));
  }
  return query;
}

std::map<std::string, Reply> PublicFiles(const std::vector<Route>& routes) {
  std::map<std::string, Reply> files = {{"/api/v1/openapi.json", {DescribeAsOpenApi(routes)}}};
  for (const web::Asset& asset : web::Assets())
    files[std::string(asset.path)] = {std::string(asset.content), std::string(asset.type)};
  return files;
}

}  // namespace

class Server::Impl {
 public:
  Impl(Control& control, const Questions& questions, ServerOptions options)
      : control_(control),
        options_(Checked(std::move(options))),
        routes_(questions.routes()),
        files_(PublicFiles(routes_)),
        http_(
            {.listen = options_.listen,
             .tls = options_.tls,
             .reading_threads = kReadingThreads,
             .changing_threads = kChangingThreads,
             .counter = [this] { return revision_.load(); },
             .is_long_question = [this](const HttpRequest& request) { return IsForm(request); },
             .refusal = [](int status, const std::string& why) { return ResponseOf({}, Fail(status, why)); }},
            [this](const HttpRequest& request) { return Respond(request); }),
        url_(fmt::format("{}://{}", options_.tls ? "https" : "http",
                         Endpoint{options_.listen.host, http_.port()}.ToString())) {
    if (options_.live) watcher_.emplace(kRevisionPoll, [this](const std::stop_token&) { NoteRevision(); });
  }

  const std::string& url() const { return url_; }
  std::string Problem() const {
    if (http_.StuckFor() < kLongestStuck) return "";
    return fmt::format("its API has begun no waiting request for over {} s", kLongestStuck / kSecond);
  }

 private:
  void NoteRevision() {
    try {
      const uint64_t seen = control_.PeekRevision();
      for (uint64_t known = revision_; known < seen && !revision_.compare_exchange_weak(known, seen);) {
      }
    } catch (const Error& error) {
      LogDebug("the settings' revision is unknown", {{"cause", error.what()}});
    }
  }

  std::optional<Access> Authenticate(const HttpRequest& request) const {
    constexpr char kScheme[] = "Bearer ";
    const std::string& header = request.authorization;
    if (!absl::StartsWithIgnoreCase(header, kScheme)) return std::nullopt;
    const std::string given = header.substr(std::strlen(kScheme));
    const auto is = [&](const std::string& token) {
      return !token.empty() && token.size() == given.size() &&
             CRYPTO_memcmp(token.data(), given.data(), token.size()) == 0;
    };
    if (is(options_.operator_token)) return Access::kOperator;
    return is(options_.reader_token) ? std::optional(Access::kReader) : std::nullopt;
  }

  bool IsForm(const HttpRequest& request) const {
    const auto route = std::ranges::find(routes_, request.path, &Route::path);
    return request.method == "POST" && route != routes_.end() && route->takes_form && Authenticate(request);
  }

  HttpResponse Respond(const HttpRequest& request) {
    const bool reads = request.method == "GET" || request.method == "HEAD";
    const auto file = files_.find(request.path);
    if (!reads || file == files_.end()) return ResponseOf(request, Answer(request, reads));
    HttpResponse response = ResponseOf(request, {"", file->second.type});
    response.lasting_body = file->second.body;
    return response;
  }

  Reply Answer(const HttpRequest& request, bool reads) {
    const RequestScope scope(request.has_left);
    const std::optional<Access> access = Authenticate(request);
    if (!access) return Fail(401, "send a valid token in the header \"Authorization: Bearer TOKEN\"");
    const auto route = std::ranges::find(routes_, request.path, &Route::path);
    if (route == routes_.end()) return Fail(404, "there is no such path; see /api/v1/openapi.json");
    if (IsForm(request)) return Run(*route, request, WithForm, {.access = *access});
    const bool operates = route->access == Access::kOperator;
    if (operates ? request.method != "POST" : !reads) return Fail(405, operates ? "use POST" : "use GET");
    if (*access < route->access) return Fail(403, "this needs the operator's token");
    if (operates) LogInfo("operator request", {{"path", request.path}, {"from", request.client_address}});
    return Run(*route, request, operates ? WithBodysRevision : WithoutBody,
               {.access = *access, .revision_before = request.counter_before});
  }

  Reply Run(const Route& route, const HttpRequest& request, Query (*query_of)(const HttpRequest&),
            const Caller& caller) {
    try {
      return route.handle(Arguments(route.parameters, query_of(request), caller));
    } catch (const query::UnknownName& error) {
      return Fail(404, error.what(), error.suggestions());
    } catch (const NotFound& error) {
      return Fail(404, error.what());
    } catch (const PossiblyLate& error) {
      NoteRevision();
      return Fail(307, error.what());  // most clients then send it again by themselves
    } catch (const Outdated& error) {
      return Fail(409, error.what());
    } catch (const Unavailable& error) {
      return Fail(503, error.what());
    } catch (const Abandoned& error) {
      return Fail(503, error.what());
    } catch (const Error& error) {
      return Fail(400, error.what());
    } catch (const std::exception& error) {
      LogError("request failed", {{"path", route.path}, {"error", error.what()}});
      return Fail(500, "the server failed; its log says why");
    }
  }

  Control& control_;
  std::atomic<uint64_t> revision_ = 0;  // the highest seen
  const ServerOptions options_;
  const std::vector<Route> routes_;
  const std::map<std::string, Reply> files_;  // the same for everyone, and so public
  const HttpServer http_;
  const std::string url_;
  std::optional<Repeater> watcher_;
};

Server::Server(Control& control, const ServerOptions& options)
    : Server(control, Questions(control, options.live, options.reverse_dns), options) {}
Server::Server(Control& control, const Questions& questions, ServerOptions options)
    : impl_(std::make_unique<Impl>(control, questions, std::move(options))) {}
Server::~Server() = default;
const std::string& Server::url() const { return impl_->url(); }
std::string Server::Problem() const { return impl_->Problem(); }

}  // namespace ripplemap::api
