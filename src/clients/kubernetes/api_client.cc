#include "clients/kubernetes/api_client.h"

#include <absl/strings/ascii.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <optional>
#include <utility>

#include "clients/kubernetes/json.h"
#include "plumbing/base/address.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/file.h"

namespace ripplemap::kubernetes {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;
using Take = std::function<void(std::string_view)>;

constexpr std::string_view kScheme = "https://";
constexpr std::chrono::seconds kConnectTime(5);
constexpr size_t kPiece = 256 << 10;
constexpr size_t kLongestDocument = 16 * kMebibyte;  // etcd takes 1.5 MiB, and JSON may make six bytes of one
constexpr size_t kLongestReason = 400;

void Append(std::string& document, std::string_view piece) {
  if (document.size() + piece.size() > kLongestDocument) throw TooLong();
  document += piece;
}

// A proxy in front of the server may answer in plain text.
std::string ReasonIn(const std::string& body) {
  try {
    return JsonParser().Parse(body)["message"].String().substr(0, kLongestReason);
  } catch (const Error&) {
    return fmt::format("{:?}", body.substr(0, kLongestReason));
  }
}

}  // namespace

class ApiClient::Impl {
 public:
  Impl(const ApiAccess& access, const std::stop_token& stop) : access_(access), stop_(stop) {
    const std::string rest = access.server.starts_with(kScheme) ? access.server.substr(kScheme.size()) : "";
    const std::string place = rest.substr(0, rest.find('/'));
    std::optional<Endpoint> endpoint = Endpoint::Parse(place);
    if (!endpoint) endpoint = Endpoint::Parse(place + ":443");
    if (!endpoint) throw Error("server: expected https://HOST:PORT, not {:?}", access.server);
    endpoint_ = *endpoint;
    prefix_ = rest.substr(place.size());
    if (prefix_.ends_with('/')) prefix_.pop_back();
  }

  void Exchange(const ApiRequest& request, const Take& take) {
    try {
      const bool kept = stream_.has_value();
      ErrorCode error = Begin(request);
      // The server may have closed a connection that was idle.
      if (error && kept && error != beast::error::timeout) {
        stream_.reset();
        error = Begin(request);
      }
      Check(error);
      const int status = static_cast<int>(answer_->get().result_int());
      if (status / 100 == 2) return ReadBody(request, take);
      std::string body;
      ReadBody(request, [&](std::string_view piece) { Append(body, piece); });
      throw Refusal(status, ReasonIn(body));
    } catch (...) {
      stream_.reset();
      throw;
    }
  }

 private:
  // Starts one operation, and waits for it. Only asynchronous ones have time limits.
  template <typename Start>
  ErrorCode Await(const Start& start) {
    if (stop_.stop_requested()) return asio::error::operation_aborted;
    ErrorCode result;
    start([&result](ErrorCode error, auto&&...) { result = error; });
    io_.restart();
    io_.run();
    return result;
  }

  void Check(ErrorCode error) const {
    if (error) throw Error("can't reach {}: {}", access_.server, error.message());
  }

  void Connect() {
    asio::ssl::context tls(asio::ssl::context::tls_client);
    ErrorCode error;
    tls.add_certificate_authority(asio::buffer(ReadFile(access_.authority_file, kMebibyte)), error);
    if (error) throw Error("{}: not a PEM certificate", access_.authority_file);
    tls.set_verify_mode(asio::ssl::verify_peer);
    stream_.emplace(io_, tls);
    stream_->set_verify_callback(asio::ssl::host_name_verification(endpoint_.host));
    if (!Address::Parse(endpoint_.host))
      SSL_set_tlsext_host_name(stream_->native_handle(), endpoint_.host.c_str());
    buffer_.clear();
    buffer_.reserve(kPiece);

    const auto places = tcp::resolver(io_).resolve(endpoint_.host, std::to_string(endpoint_.port), error);
    Check(error);
    stream_->next_layer().expires_after(kConnectTime);
    Check(Await([&](auto done) { stream_->next_layer().async_connect(places, done); }));
    stream_->next_layer().socket().set_option(tcp::no_delay(true), error);
    Check(Await([&](auto done) { stream_->async_handshake(asio::ssl::stream_base::client, done); }));
  }

  // Sends the request, and reads the answer's header.
  ErrorCode Begin(const ApiRequest& request) {
    http::request<http::string_body> message(http::string_to_verb(request.method), prefix_ + request.path, 11,
                                             request.body);
    std::string token = ReadFile(access_.token_file, kMebibyte);
    absl::StripAsciiWhitespace(&token);
    message.set(http::field::host, endpoint_.ToString());
    message.set(http::field::authorization, "Bearer " + token);
    message.set(http::field::user_agent, "ripplemap");
    message.set(http::field::accept, "application/json");
    message.set(http::field::content_type, request.content_type);
    message.prepare_payload();

    if (!stream_) Connect();
    stream_->next_layer().expires_after(std::chrono::microseconds(request.patience));
    if (const ErrorCode error = Await([&](auto done) { http::async_write(*stream_, message, done); }))
      return error;
    answer_.emplace().body_limit(std::numeric_limits<uint64_t>::max());
    return Await([&](auto done) { http::async_read_header(*stream_, buffer_, *answer_, done); });
  }

  void ReadBody(const ApiRequest& request, const Take& take) {
    auto& body = answer_->get().body();
    while (!answer_->is_done()) {
      body.data = piece_.data();
      body.size = piece_.size();
      stream_->next_layer().expires_after(std::chrono::microseconds(request.patience));
      const ErrorCode error =
          Await([&](auto done) { http::async_read_some(*stream_, buffer_, *answer_, done); });
      if (error != http::error::need_buffer) Check(error);
      take({piece_.data(), piece_.size() - body.size});
    }
    if (!answer_->keep_alive()) stream_.reset();
  }

  void Interrupt() {
    asio::post(io_, [this] {
      if (stream_) stream_->next_layer().close();
    });
  }

  const ApiAccess access_;
  const std::stop_token stop_;
  Endpoint endpoint_;
  std::string prefix_;
  asio::io_context io_;
  std::optional<asio::ssl::stream<beast::tcp_stream>> stream_;
  beast::flat_buffer buffer_;
  std::optional<http::response_parser<http::buffer_body>> answer_;
  std::string piece_ = std::string(kPiece, 0);
  const std::stop_callback<std::function<void()>> on_stop_{stop_, [this] { Interrupt(); }};
};

ApiAccess AccessFromPod() {
  const char* host = std::getenv("KUBERNETES_SERVICE_HOST");
  const char* port = std::getenv("KUBERNETES_SERVICE_PORT");
  if (host == nullptr || port == nullptr) throw Error("this is not running in a Kubernetes pod");
  const std::string folder = "/var/run/secrets/kubernetes.io/serviceaccount/";
  return {.server = std::string(kScheme) + Endpoint{host, static_cast<uint16_t>(std::atoi(port))}.ToString(),
          .authority_file = folder + "ca.crt",
          .token_file = folder + "token"};
}

ApiClient::ApiClient(const ApiAccess& access, const std::stop_token& stop)
    : impl_(std::make_unique<Impl>(access, stop)) {}

ApiClient::~ApiClient() = default;

std::string ApiClient::Call(const ApiRequest& request) {
  std::string body;
  impl_->Exchange(request, [&](std::string_view piece) { Append(body, piece); });
  return body;
}

void ApiClient::CallForLines(const ApiRequest& request, const Take& take) {
  std::string line;
  impl_->Exchange(request, [&](std::string_view piece) {
    for (size_t end = 0; (end = piece.find('\n')) != std::string_view::npos; piece.remove_prefix(end + 1)) {
      Append(line, piece.substr(0, end));
      if (!line.empty()) take(line);
      line.clear();
    }
    Append(line, piece);
  });
  if (!line.empty()) take(line);
}

std::string Escaped(std::string_view text) {
  std::string escaped;
  for (const unsigned char letter : text) {
    escaped += absl::ascii_isalnum(letter) ? std::string(1, static_cast<char>(letter))
                                           : fmt::format("%{:02X}", letter);
  }
  return escaped;
}

}  // namespace ripplemap::kubernetes
