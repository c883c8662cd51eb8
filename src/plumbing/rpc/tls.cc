#include "plumbing/rpc/tls.h"

#include <fmt/format.h>
#include <grpcpp/impl/grpc_library.h>

#include <map>
#include <mutex>
#include <shared_mutex>

#include "plumbing/pki/authority.h"
#include "plumbing/pki/revocations.h"

namespace ripplemap {
namespace {
namespace tls = grpc::experimental;

constexpr unsigned kRereadSeconds = 1;
constexpr size_t kMostCached = 100'000;

// Each has a thread, so all channels with the same files share one.
std::shared_ptr<tls::CertificateProviderInterface> WatcherOf(const Credentials::Files& files) {
  static std::mutex mutex;
  static auto& watchers = *new std::map<std::string, std::shared_ptr<tls::CertificateProviderInterface>>;
  const std::scoped_lock lock(mutex);
  auto& watcher = watchers[files.authority + " " + files.certificate];
  if (!watcher) {
    grpc_init();  // for as long as the watcher lasts
    watcher = std::make_shared<tls::FileWatcherCertificateProvider>(files.key, files.certificate,
                                                                    files.authority, kRereadSeconds);
  }
  return watcher;
}

void Provide(const Credentials& credentials, tls::TlsCredentialsOptions& options) {
  std::vector<tls::IdentityKeyCertPair> own;
  if (!credentials.certificate.empty()) {
    own.push_back({credentials.key, credentials.certificate});
    options.watch_identity_key_cert_pairs();
  }
  options.watch_root_certs();
  options.set_certificate_provider(
      credentials.followed
          ? WatcherOf(*credentials.followed)
          : std::make_shared<tls::StaticDataCertificateProvider>(credentials.authority, own));
}

// Runs once OpenSSL has found that the authority vouches for the certificate as a server's.
class ServerCheck final : public tls::ExternalCertificateVerifier {
 public:
  explicit ServerCheck(Identity wanted) : wanted_(std::move(wanted)) {}

  bool Verify(tls::TlsCustomVerificationCheckRequest* request, std::function<void(grpc::Status)> /*later*/,
              grpc::Status* status) override {
    Identity found;
    *status = CheckStanding({request->peer_cert().data(), request->peer_cert().size()}, found);
    if (status->ok() && (found.role != wanted_.role || (!wanted_.name.empty() && found != wanted_))) {
      *status = {grpc::UNAUTHENTICATED, fmt::format("{} {} answers there", RoleName(found.role), found.name)};
    }
    return true;
  }
  void Cancel(tls::TlsCustomVerificationCheckRequest* /*request*/) override {}

 private:
  const Identity wanted_;
};

}  // namespace

std::optional<Holder> CachedHolderOf(std::string_view certificate) {
  static std::shared_mutex mutex;
  static auto& known = *new std::map<std::string, std::optional<Holder>, std::less<>>;
  {
    const std::shared_lock lock(mutex);
    if (const auto found = known.find(certificate); found != known.end()) return found->second;
  }
  std::optional<Holder> holder = HolderOf(certificate);
  const std::scoped_lock lock(mutex);
  if (known.size() == kMostCached) known.clear();
  known.emplace(certificate, holder);
  return holder;
}

grpc::Status CheckStanding(std::string_view certificate, Identity& identity) {
  std::optional<Holder> holder = CachedHolderOf(certificate);
  if (!holder) return {grpc::PERMISSION_DENIED, "the certificate names no role"};
  if (KnownRevocations().Covers(*holder)) {
    return {grpc::PERMISSION_DENIED, fmt::format("the certificate of {} {} is revoked",
                                                 RoleName(holder->identity.role), holder->identity.name)};
  }
  identity = std::move(holder->identity);
  return grpc::Status::OK;
}

std::shared_ptr<grpc::ServerCredentials> ServerTls(const Credentials& credentials, bool needs_certificate) {
  tls::TlsServerCredentialsOptions options(nullptr);
  Provide(credentials, options);
  options.set_cert_request_type(needs_certificate ? GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY
                                                  : GRPC_SSL_REQUEST_CLIENT_CERTIFICATE_AND_VERIFY);
  return tls::TlsServerCredentials(options);
}

std::shared_ptr<grpc::ChannelCredentials> ClientTls(const Credentials& credentials, const Identity& server) {
  tls::TlsChannelCredentialsOptions options;
  Provide(credentials, options);
  options.set_certificate_verifier(tls::ExternalCertificateVerifier::Create<ServerCheck>(server));
  options.set_check_call_host(false);
  return tls::TlsCredentials(options);
}

std::shared_ptr<grpc::ChannelCredentials> TrustingTls() {
  tls::TlsChannelCredentialsOptions options;
  // Given no authority, gRPC needs the system's, which a host may lack.
  Provide({.authority = Authority().certificate()}, options);
  options.set_verify_server_certs(false);
  options.set_certificate_verifier(std::make_shared<tls::NoOpCertificateVerifier>());
  options.set_check_call_host(false);
  return tls::TlsCredentials(options);
}

}  // namespace ripplemap
