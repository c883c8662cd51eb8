#include "plumbing/rpc/tls.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <grpcpp/impl/grpc_library.h>

#include <map>
#include <mutex>

#include "plumbing/pki/authority.h"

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
  ServerCheck(Identity wanted, std::shared_ptr<ServerStanding> standing)
      : wanted_(std::move(wanted)), standing_(std::move(standing)) {}

  bool Verify(tls::TlsCustomVerificationCheckRequest* request, std::function<void(grpc::Status)> /*later*/,
              grpc::Status* status) override {
    Identity found;
    const std::string_view certificate(request->peer_cert().data(), request->peer_cert().size());
    *status = CheckStanding(certificate, found);
    if (status->ok() && (found.role != wanted_.role || (!wanted_.name.empty() && found != wanted_))) {
      *status = {grpc::UNAUTHENTICATED, fmt::format("{} {} answers there", RoleName(found.role), found.name)};
    }
    if (status->ok()) standing_->NoteConnected(CachedHolderOf(certificate));
    return true;
  }
  void Cancel(tls::TlsCustomVerificationCheckRequest* /*request*/) override {}

 private:
  const Identity wanted_;
  const std::shared_ptr<ServerStanding> standing_;
};

struct Seen {
  absl::Mutex mutex;
  absl::flat_hash_map<std::string, std::optional<Holder>> holders ABSL_GUARDED_BY(mutex);  // by certificate
};

Seen& TheSeen() {
  static auto& seen = *new Seen;
  return seen;
}

}  // namespace

std::optional<Holder> CachedHolderOf(std::string_view certificate) {
  Seen& seen = TheSeen();
  {
    const absl::ReaderMutexLock lock(&seen.mutex);
    const auto found = seen.holders.find(absl::string_view(certificate.data(), certificate.size()));
    if (found != seen.holders.end()) return found->second;
  }
  std::optional<Holder> holder = HolderOf(certificate);
  const absl::MutexLock lock(&seen.mutex);
  if (seen.holders.size() == kMostCached) seen.holders.clear();
  seen.holders.emplace(std::string(certificate), holder);
  return holder;
}

Micros LatestKeySeen(const Identity& identity) {
  Seen& seen = TheSeen();
  const absl::ReaderMutexLock lock(&seen.mutex);
  Micros latest = 0;
  for (const auto& [certificate, holder] : seen.holders) {
    if (holder && holder->identity == identity) latest = std::max(latest, holder->since);
  }
  return latest;
}

grpc::Status CheckStanding(std::string_view certificate, Identity& identity) {
  std::optional<Holder> holder = CachedHolderOf(certificate);
  if (!holder) return {grpc::PERMISSION_DENIED, "the certificate names no role"};
  if (grpc::Status status = CheckUnrevoked(*holder); !status.ok()) return status;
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

std::shared_ptr<grpc::ChannelCredentials> ClientTls(const Credentials& credentials, const Identity& server,
                                                    std::shared_ptr<ServerStanding> standing) {
  tls::TlsChannelCredentialsOptions options;
  Provide(credentials, options);
  options.set_certificate_verifier(
      tls::ExternalCertificateVerifier::Create<ServerCheck>(server, std::move(standing)));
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
