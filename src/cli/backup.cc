// The commands backup, restore and start-afresh.
#include "roles/controller/archive/backup.h"

#include <CLI/App.hpp>
#include <CLI/Validators.hpp>
#include <algorithm>

#include "cli/cluster_option.h"
#include "plumbing/base/file.h"
#include "plumbing/config/config.h"
#include "proto/archive.grpc.pb.h"
#include "questions/client/command_credentials.h"
#include "questions/client/control_client.h"
#include "questions/client/failover.h"
#include "roles/controller/archive/remote_replica.h"

namespace ripplemap {
namespace {

constexpr Micros kPatience = 10 * kSecond;
constexpr uint32_t kHighestAfreshVersion = 1U << 31;

struct BackupOptions {
  std::string config;
  std::string folder;
  bool replace = false;
  bool without_backup = false;
  uint32_t after_version = 0;
};

// A cluster and a backup folder.
struct Ends {
  explicit Ends(const BackupOptions& options)
      : config(LoadClientConfig(options.config)),
        credentials(CommandCredentials(config)),
        controllers(config.controllers(), credentials, kPatience),
        disk(options.folder) {}

  pb::Head GetHead() {
    pb::Head head;
    controllers.Call([&](const auto& channel, auto* context) {
      return pb::Backup::Stub(channel).GetHead(context, {}, &head);
    });
    return head;
  }

  pb::Config config;
  Credentials credentials;
  Failover controllers;
  controller::FolderDisk disk;
};

template <typename Step>
auto InFolder(const std::string& folder, const Step& step) {
  try {
    return step();
  } catch (const Error& error) {
    throw Error("{}: {}", folder, error.what());
  }
}

void RunBackup(const BackupOptions& options) {
  Ends ends(options);
  const Descriptor lock = LockFolder(options.folder);
  const pb::Head head = ends.GetHead();
  const controller::BackupCounts counts = InFolder(options.folder, [&] {
    return controller::WriteBackup(head, controller::DialReplicas(ends.config, ends.credentials), ends.disk);
  });
  fmt::print("{} holds {} up to version {} ({} new files).\n", options.folder,
             counts.lost == 0 && head.given_up().empty() ? "everything" : "what is left", head.version(),
             counts.copied);
  if (counts.lost == 0) return;
  fmt::print(
      stderr,
      "No controller has an intact copy of {} files, so some earlier versions or tests are lost. Restore "
      "an older backup that has them, or this one to go on without them.\n",
      counts.lost);
}

void WarnOfLosses(const pb::RestoreReply& reply) {
  if (reply.files_lost() > 0) {
    fmt::print(
        "{} files were damaged or missing, so some earlier versions or tests are lost: run `ripplemap "
        "verify`.\n",
        reply.files_lost());
  }
  if (!reply.left_out().empty()) {
    fmt::print("Left out of the catalog, since they clash with an entry or a rule of the other one: {}.\n",
               fmt::join(reply.left_out(), ", "));
  }
  if (reply.catalogs_joined()) {
    fmt::print(
        "The cluster's catalog and the backup's had parted, so it now has the changes of both. Experiments "
        "are "
        "paused: "
        "check `ripplemap catalog show`, and run `ripplemap resume`.\n");
  }
  if (!reply.undeclared().empty()) {
    fmt::print(
        "Left out of the catalog, since only one of the two declared it, and the other may have removed it: "
        "{}.\n",
        fmt::join(reply.undeclared(), ", "));
  }
  if (reply.settings_lost()) {
    fmt::print(
        "No server remembered the lost cluster's newest settings, so experiments are paused. Look at "
        "`ripplemap "
        "status`, set again any budget or exemption that is missing, and run `ripplemap resume`.\n");
  }
  if (!reply.catalog_lost()) return;
  fmt::print(
      "The last catalog was lost: run `ripplemap catalog apply` with it. "
      "Experiments are paused until you also run `ripplemap resume`.\n");
}

void RunRestore(const BackupOptions& options) {
  Ends ends(options);
  pb::RestoreRequest request;
  request.set_replace(options.replace);
  request.set_after_version(HighestVersionSeen(ends.config, ends.credentials));
  if (!options.without_backup) {
    if (options.folder.empty()) throw Error("name the backup's folder, or add --without-backup");
    const Descriptor lock = LockFolder(options.folder);
    *request.mutable_head() = InFolder(options.folder, [&] {
      return controller::UploadBackup(ends.disk, controller::DialReplicas(ends.config, ends.credentials));
    });
  }
  pb::RestoreReply reply;
  ends.controllers.CallWithoutLimit([&](const auto& channel, auto* context) {
    return pb::Backup::Stub(channel).Restore(context, request, &reply);
  });
  if (reply.replaced()) {
    fmt::print("Restored version {} as version {}.\n", reply.restored_version(), reply.version());
  } else if (options.without_backup) {
    fmt::print("The cluster has nothing to mend, and stays at version {}.\n", reply.version());
  } else {
    fmt::print(
        "The cluster has all that the backup holds, and stays at version {}. Expired versions come back only "
        "in a new cluster.\n",
        reply.version());
  }
  WarnOfLosses(reply);
}

void RunStartAfresh(const BackupOptions& options) {
  Ends ends(options);
  pb::AfreshRequest request;
  request.set_after_version(
      std::max(options.after_version, HighestVersionSeen(ends.config, ends.credentials)));
  pb::RestoreReply reply;
  ends.controllers.Call([&](const auto& channel, auto* context) {
    return pb::Backup::Stub(channel).StartAfresh(context, request, &reply);
  });
  fmt::print("Started an empty map, from version {}.\n", reply.version());
  WarnOfLosses(reply);
}

}  // namespace

void AddBackupCommands(CLI::App& app) {
  auto options = std::make_shared<BackupOptions>();
  CLI::App* backup =
      app.add_subcommand("backup", "Copy all versions, tests, evidence and settings to a folder");
  backup->add_option("folder", options->folder, "A new folder, or an earlier backup to bring up to date")
      ->required();
  AddClusterOption(*backup, options->config);
  backup->callback([options] { RunBackup(*options); });

  CLI::App* restore = app.add_subcommand("restore", "Make a cluster carry on from a backup");
  CLI::Option* folder = restore->add_option("folder", options->folder)->check(CLI::ExistingDirectory);
  restore
      ->add_flag("--without-backup", options->without_backup,
                 "Go on from the older map that the controllers have left")
      ->excludes(folder);
  restore->add_flag("--replace", options->replace,
                    "Discard the calls that a new cluster has proved or seen meanwhile");
  AddClusterOption(*restore, options->config);
  restore->callback([options] { RunRestore(*options); });

  CLI::App* afresh = app.add_subcommand("start-afresh", "Begin an empty map, after a loss with no backup");
  afresh->add_option("--after", options->after_version, "Number new versions above this, the highest seen")
      ->required()
      ->check(CLI::Range(0U, kHighestAfreshVersion));
  AddClusterOption(*afresh, options->config);
  afresh->callback([options] { RunStartAfresh(*options); });
}

}  // namespace ripplemap
