#include "plumbing/http/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <poll.h>

#include <atomic>
#include <boost/asio/ssl.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <thread>
#include <utility>

#include "plumbing/base/acceptor.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/base/request_scope.h"
#include "plumbing/http/allowance.h"

namespace ripplemap {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;
using Halves = std::pair<std::string, std::string>;

constexpr uint32_t kLongestHeader = 16 << 10;
constexpr uint64_t kLongestBody = 1024;
constexpr uint64_t kLongestQuestion = 16 << 20;
// Each takes over 100 bytes once it is parsed, however short it is. No address has room for so many.
constexpr size_t kMostParameters = 200'000;
// Bounds what the limits above leave out: a chunk's extensions, and trailers.
constexpr size_t kLongestUnparsed = 2 * size_t{kLongestHeader};
constexpr size_t kSmallAnswer = 64 << 10;
constexpr std::chrono::seconds kHandshakeTime(10);
constexpr std::chrono::seconds kIdleTime(60);
constexpr std::chrono::minutes kSendingTime(5);

std::string Unescape(absl::string_view text) {
  std::string plain;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '%' && i + 2 < text.size() && absl::ascii_isxdigit(text[i + 1]) &&
        absl::ascii_isxdigit(text[i + 2])) {
      plain += absl::HexStringToBytes(text.substr(i + 1, 2));
      i += 2;
    } else {
      plain += text[i] == '+' ? ' ' : text[i];
    }
  }
  return plain;
}

HttpRequest Decode(const http::request<http::string_body>& message) {
  const Halves target = absl::StrSplit(std::string(message.target()), absl::MaxSplits('?', 1));
  return {.method = std::string(message.method_string()),
          .path = Unescape(target.first),
          .query = ParseQuery(target.second),
          .body = message.body(),
          .authorization = std::string(message[http::field::authorization])};
}

struct Workers {
  HttpServer::Handler handler;
  HttpOptions options;
  std::shared_ptr<Allowance> allowance =
      std::make_shared<Allowance>(options.most_unsent);  // connections may outlive the workers
  std::atomic<size_t> waiting_readers = 0;
  std::atomic<Micros> readers_moved_at = 0;
  asio::thread_pool reading;
  asio::thread_pool changing;
};

// Returns whether the step ran to its end. If not, its connection closes for want of a next one.
bool Contain(const std::function<void()>& step) {
  try {
    step();
    return true;
  } catch (const std::exception& error) {
    LogWarning("an HTTP request failed", {{"error", error.what()}});
    return false;
  }
}

// Lives for as long as one of its operations is pending, and closes with the last.
template <typename Stream>
class Connection : public std::enable_shared_from_this<Connection<Stream>> {
 public:
  template <typename... StreamArguments>
  explicit Connection(Workers& workers, StreamArguments&&... arguments)
      : workers_(workers), stream_(std::forward<StreamArguments>(arguments)...) {}

  ~Connection() { DropAnswer(); }

  void Start() {
    ErrorCode unknown;
    client_ = Wire().socket().remote_endpoint(unknown).address().to_string();
    if constexpr (std::is_same_v<Stream, beast::tcp_stream>) {
      Read();
    } else {
      SSL_set_mode(stream_.native_handle(), SSL_MODE_RELEASE_BUFFERS);
      Wire().expires_after(kHandshakeTime);
      stream_.async_handshake(asio::ssl::stream_base::server, Then(&Connection::Read));
    }
  }

 private:
  beast::tcp_stream& Wire() { return beast::get_lowest_layer(stream_); }

  auto Then(void (Connection::*step)()) {
    return [self = this->shared_from_this(), step](ErrorCode error, size_t /*bytes*/ = 0) {
      if (!error) (*self.*step)();
    };
  }

  void Read() {
    DropAnswer();
    parser_.emplace();
    parser_->header_limit(kLongestHeader);
    parser_->body_limit(UINT64_MAX);  // until the header tells which limit holds
    Wire().expires_after(kIdleTime);
    http::async_read_header(stream_, buffer_, *parser_,
                            [self = this->shared_from_this()](ErrorCode error, size_t) {
                              if (!error) self->ReadBody();
                              if (error == http::error::header_limit)
                                self->Refuse(431, "header or address", kLongestHeader);
                            });
  }

  void ReadBody() {
    long_question_ = !parser_->is_done() && workers_.options.is_long_question(Decode(parser_->get()));
    const uint64_t limit = long_question_ ? kLongestQuestion : kLongestBody;
    if (parser_->content_length().value_or(0) > limit) return Refuse(413, "body", limit);
    if (!Keep(parser_->content_length().value_or(limit)))
      return Refuse(503, "too many large questions and answers are under way; ask again");
    parser_->body_limit(limit);
    http::async_read(stream_, buffer_, *parser_,
                     [self = this->shared_from_this(), limit](ErrorCode error, size_t) {
                       if (!error) self->Dispatch();
                       if (error == http::error::header_limit)
                         self->Refuse(431, "header or address", kLongestHeader);
                       if (error == http::error::body_limit) self->Refuse(413, "body", limit);
                     });
  }

  void Refuse(int status, const char* part, size_t limit) {
    Refuse(status, fmt::format("the request's {} is over {} bytes", part, limit));
  }

  void Refuse(int status, const std::string& why) {
    Encode(workers_.options.refusal(status, why));
    response_.version(11);
    response_.keep_alive(false);
    Write();
  }

  // In place of what it kept before.
  bool Keep(size_t bytes) {
    if (kept_ > 0) allowance_->GiveBack(client_, std::exchange(kept_, 0));
    if (bytes <= kSmallAnswer) return true;
    if (!allowance_->Take(client_, bytes)) return false;
    kept_ = bytes;
    return true;
  }

  void DropAnswer() {
    Keep(0);
    response_ = {};
    std::string().swap(body_);
  }

  void Dispatch() {
    HttpRequest request = Decode(parser_->get());
    std::string().swap(parser_->get().body());
    request.client_address = client_;
    request.has_left = [socket = Wire().socket().native_handle()] {
      pollfd closing = {.fd = socket, .events = POLLRDHUP};
      return poll(&closing, 1, 0) > 0;
    };
    request.counter_before = counter_before_;
    const bool reads = request.method == "GET" || request.method == "HEAD" || long_question_;
    if (reads && workers_.waiting_readers == 0) workers_.readers_moved_at = SystemClock().Steady();
    if (reads) ++workers_.waiting_readers;
    asio::post(reads ? workers_.reading : workers_.changing,
               [self = this->shared_from_this(), request = std::move(request), reads]() mutable {
                 if (reads) {
                   self->workers_.readers_moved_at = SystemClock().Steady();
                   --self->workers_.waiting_readers;
                 }
                 const bool answered = Contain([&] { self->Encode(self->workers_.handler(request)); });
                 const auto executor = self->stream_.get_executor();
                 asio::post(executor, [self = std::move(self), answered] {
                   if (answered) self->Write();
                 });
               });
  }

  void Encode(HttpResponse answer) {
    if (!Keep(answer.body.size()))
      answer = workers_.options.refusal(503, "too many large answers are still being sent; ask again");
    response_.version(parser_->get().version());
    response_.keep_alive(parser_->get().keep_alive());
    response_.result(answer.status);
    for (const auto& [name, value] : answer.headers) response_.set(name, value);
    body_ = std::move(answer.body);
    const std::string_view body = body_.empty() ? answer.lasting_body : body_;
    response_.content_length(body.size());
    if (parser_->get().method() != http::verb::head) response_.body() = {body.data(), body.size()};
  }

  void Write() {
    counter_before_ = workers_.options.counter();
    Wire().expires_after(kSendingTime);
    http::async_write(stream_, response_,
                      Then(response_.keep_alive() ? &Connection::Read : &Connection::End));
  }

  void End() {
    if constexpr (!std::is_same_v<Stream, beast::tcp_stream>) {
      Wire().expires_after(kHandshakeTime);
      stream_.async_shutdown([self = this->shared_from_this()](ErrorCode) {});
    }
  }

  Workers& workers_;
  const std::shared_ptr<Allowance> allowance_ = workers_.allowance;
  std::string client_;
  size_t kept_ = 0;  // of the allowance
  uint64_t counter_before_ = workers_.options.counter();
  bool long_question_ = false;
  Stream stream_;
  beast::flat_buffer buffer_{kLongestUnparsed};
  std::optional<http::request_parser<http::string_body>> parser_;
  std::string body_;
  http::response<http::span_body<const char>> response_;
};

std::optional<asio::ssl::context> MakeTlsContext(const std::optional<Credentials>& tls) {
  if (!tls) return std::nullopt;
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  try {
    context.use_certificate_chain(asio::buffer(tls->certificate));
    context.use_private_key(asio::buffer(tls->key), asio::ssl::context::pem);
  } catch (const boost::system::system_error&) {
    throw Error("the HTTPS certificate and key are not a PEM pair");
  }
  return context;
}

}  // namespace

std::multimap<std::string, std::string> ParseQuery(const std::string& text) {
  std::multimap<std::string, std::string> query;
  for (const absl::string_view pair : absl::StrSplit(text, '&', absl::SkipEmpty())) {
    if (query.size() == kMostParameters) throw Error("there may be at most {} parameters", kMostParameters);
    const Halves parameter = absl::StrSplit(pair, absl::MaxSplits('=', 1));
    query.emplace(Unescape(parameter.first), Unescape(parameter.second));
  }
  return query;
}

class HttpServer::Impl {
 public:
  Impl(const HttpOptions& options, Handler handler)
      : credentials_(options.tls),
        tls_(MakeTlsContext(options.tls)),
        workers_{.handler = std::move(handler),
                 .options = options,
                 .reading = asio::thread_pool(options.reading_threads),
                 .changing = asio::thread_pool(options.changing_threads)},
        acceptor_(options.listen) {
    acceptor_.Start([this](int socket) { Contain([&] { Open(socket); }); });
    thread_ = std::jthread([this] {
      const auto busy = asio::make_work_guard(io_);
      while (!io_.stopped()) Contain([&] { io_.run(); });
    });
  }
  ~Impl() { io_.stop(); }

  uint16_t port() const { return acceptor_.port(); }
  Micros StuckFor() const {
    return workers_.waiting_readers == 0 ? 0 : SystemClock().Steady() - workers_.readers_moved_at;
  }

 private:
  void Open(int descriptor) {
    // The family is only a hint for calls that we don't make.
    asio::post(io_, [this, socket = tcp::socket(io_, tcp::v6(), descriptor)]() mutable {
      if (tls_) {
        FollowRenewal();
        std::make_shared<Connection<asio::ssl::stream<beast::tcp_stream>>>(workers_, std::move(socket), *tls_)
            ->Start();
      } else {
        std::make_shared<Connection<beast::tcp_stream>>(workers_, std::move(socket))->Start();
      }
    });
  }

  // Open connections keep the context that they began with.
  void FollowRenewal() {
    if (!credentials_ || !credentials_->followed) return;
    const std::string certificate = ReadFile(credentials_->followed->certificate);
    if (std::exchange(credentials_->certificate, certificate) != certificate)
      tls_ = MakeTlsContext(credentials_);
  }

  std::optional<Credentials> credentials_;
  std::optional<asio::ssl::context> tls_;
  asio::io_context io_;
  Workers workers_;
  Acceptor acceptor_;
  std::jthread thread_;
};

HttpServer::HttpServer(const HttpOptions& options, Handler handler)
    : impl_(std::make_unique<Impl>(options, std::move(handler))) {}
HttpServer::~HttpServer() = default;
uint16_t HttpServer::port() const { return impl_->port(); }
Micros HttpServer::StuckFor() const { return impl_->StuckFor(); }

}  // namespace ripplemap
