#include "questions/api/server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <httplib.h>
#include <openssl/pem.h>
#include <poll.h>

#include <future>
#include <nlohmann/json.hpp>

#include "plumbing/base/log.h"
#include "questions/api/route.h"
#include "questions/query/names.h"
#include "questions/web/page.h"

namespace ripplemap::api {
namespace {

// An idle connection keeps its thread until it times out, and a browser opens several.
constexpr size_t kThreads = 64;
constexpr time_t kIdleSeconds = 2;
constexpr size_t kRequestsPerConnection = 1000;
constexpr size_t kMaxBodyBytes = 1024;

const httplib::Headers kHeaders = {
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

bool UseCredentials(SSL_CTX& context, const Credentials& tls) {
  const std::string pem = tls.key + "\n" + tls.certificate;
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new_mem_buf(pem.data(), pem.size()), BIO_free);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  const auto next = [&] { return PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr); };
  const std::unique_ptr<X509, decltype(&X509_free)> leaf(next(), X509_free);
  if (!key || !leaf || SSL_CTX_use_cert_and_key(&context, leaf.get(), key.get(), nullptr, 1) != 1)
    return false;
  while (X509* link = next()) SSL_CTX_add_extra_chain_cert(&context, link);
  return SSL_CTX_set_min_proto_version(&context, TLS1_2_VERSION) == 1;
}

std::unique_ptr<httplib::Server> MakeHttpServer(const std::optional<Credentials>& tls) {
  auto server = !tls ? std::make_unique<httplib::Server>()
                     : std::make_unique<httplib::SSLServer>(
                           [&](SSL_CTX& context) { return UseCredentials(context, *tls); });
  if (!server->is_valid()) throw Error("the HTTPS certificate and key are not a PEM pair");
  server->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server->set_keep_alive_timeout(kIdleSeconds).set_keep_alive_max_count(kRequestsPerConnection);
  server->set_payload_max_length(kMaxBodyBytes).set_tcp_nodelay(true).set_default_headers(kHeaders);
  // The library's default lets a second server share the port.
  server->set_socket_options([](socket_t socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  return server;
}

// The library reveals a request's socket only through its TLS session.
bool HasHungUp(const httplib::Request& request) {
  if (request.ssl == nullptr) return false;
  pollfd socket{.fd = SSL_get_fd(request.ssl), .events = POLLRDHUP};
  return poll(&socket, 1, 0) > 0;
}

void Send(Reply reply, httplib::Response& response) {
  response.status = reply.status;
  if (reply.status == 401) response.set_header("WWW-Authenticate", "Bearer");
  // A plain body would get the library's slowest Brotli setting, which takes longer than any query.
  const auto body = std::make_shared<const std::string>(std::move(reply.body));
  response.set_content_provider(body->size(), reply.type + "; charset=utf-8",
                                [body](size_t offset, size_t length, httplib::DataSink& sink) {
                                  return sink.write(body->data() + offset, length);
                                });
}

}  // namespace

class Server::Impl {
 public:
  Impl(Control& control, ServerOptions options)
      : options_(Checked(std::move(options))),
        routes_(MakeRoutes(control, options_.live)),
        http_(MakeHttpServer(options_.tls)) {
    for (const web::Asset& asset : web::Assets())
      files_[std::string(asset.path)] = {std::string(asset.content), std::string(asset.type)};
    files_["/api/v1/openapi.json"] = {DescribeAsOpenApi(routes_)};
    // No route takes a body, so each request is answered before the library would wait for one.
    http_->set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      if (request.method != "GET") response.set_header("Connection", "close");
      Send(Answer(request), response);
      return httplib::Server::HandlerResponse::Handled;
    });
    Listen();
  }

  ~Impl() {
    // A stop is lost if it comes before the listener has started.
    do http_->stop();
    while (listener_.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready);
  }

  const std::string& url() const { return url_; }

 private:
  void Listen() {
    Endpoint at = options_.listen;
    const int port = at.port == 0                            ? http_->bind_to_any_port(at.host)
                     : http_->bind_to_port(at.host, at.port) ? at.port
                                                             : -1;
    if (port < 0) throw Error("cannot listen on {}: {}", at.ToString(), std::strerror(errno));
    at.port = port;
    url_ = fmt::format("{}://{}", options_.tls ? "https" : "http", at.ToString());
    listener_ = std::async(std::launch::async, [this] { http_->listen_after_bind(); });
  }

  std::optional<Access> Authenticate(const httplib::Request& request) const {
    constexpr char kScheme[] = "Bearer ";
    const std::string header = request.get_header_value("Authorization");
    if (!absl::StartsWithIgnoreCase(header, kScheme)) return std::nullopt;
    const std::string given = header.substr(std::strlen(kScheme));
    const auto is = [&](const std::string& token) {
      return !token.empty() && token.size() == given.size() &&
             CRYPTO_memcmp(token.data(), given.data(), token.size()) == 0;
    };
    if (is(options_.operator_token)) return Access::kOperator;
    return is(options_.reader_token) ? std::optional(Access::kReader) : std::nullopt;
  }

  Reply Answer(const httplib::Request& request) const {
    const bool reads = request.method == "GET" || request.method == "HEAD";
    if (const auto file = files_.find(request.path); reads && file != files_.end()) return file->second;
    const std::optional<Access> access = Authenticate(request);
    if (!access) return Fail(401, "send a valid token in the header \"Authorization: Bearer TOKEN\"");
    const auto route = std::ranges::find(routes_, request.path, &Route::path);
    if (route == routes_.end()) return Fail(404, "there is no such path; see /api/v1/openapi.json");
    const bool operates = route->access == Access::kOperator;
    if (operates ? request.method != "POST" : !reads) return Fail(405, operates ? "use POST" : "use GET");
    if (*access < route->access) return Fail(403, "this needs the operator's token");
    if (operates) LogInfo("operator request", {{"path", request.path}, {"from", request.remote_addr}});
    return Run(*route, request.params, {*access, [&] { return HasHungUp(request); }});
  }

  static Reply Run(const Route& route, const Query& query, const Caller& caller) {
    try {
      return route.handle(Arguments(route.parameters, query, caller));
    } catch (const query::UnknownName& error) {
      return Fail(404, error.what(), error.suggestions());
    } catch (const NotFound& error) {
      return Fail(404, error.what());
    } catch (const Outdated& error) {
      return Fail(409, error.what());
    } catch (const Unavailable& error) {
      return Fail(503, error.what());
    } catch (const Error& error) {
      return Fail(400, error.what());
    } catch (const std::exception& error) {
      LogError("request failed", {{"path", route.path}, {"error", error.what()}});
      return Fail(500, "the server failed; its log says why");
    }
  }

  const ServerOptions options_;
  const std::vector<Route> routes_;
  std::map<std::string, Reply> files_;  // the same for everyone, and so public
  std::unique_ptr<httplib::Server> http_;
  std::string url_;
  std::future<void> listener_;
};

Server::Server(Control& control, ServerOptions options)
    : impl_(std::make_unique<Impl>(control, std::move(options))) {}
Server::~Server() = default;
const std::string& Server::url() const { return impl_->url(); }

}  // namespace ripplemap::api
