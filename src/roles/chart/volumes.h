// The servers' PersistentVolumes. They outlast the release and its namespace, so they are the record of where
// the data is. Where there is no storage class, each is a folder of one node, which also ties its server to
// that node.
#pragma once

#include "roles/chart/placement.h"
#include "roles/chart/servers.h"

namespace ripplemap::chart {

// What the cluster may rely on a server's volume for.
enum class Holding { kNothing, kRecords, kRecordsAndMap };
Holding HoldingOf(size_t server, const Size& size);

struct Folder {
  size_t server = 0;
  std::string node;  // these are empty with a storage class
  std::string path;
};

struct Volume : Folder {
  std::string name;
  std::string storage_class;
  std::string capacity;    // as Kubernetes writes a quantity
  std::string name_space;  // of the claim that it has or had
  std::string claim_uid;
  std::string site;  // empty if it is unknown
  std::optional<std::string> cluster_name;
  Holding holding = Holding::kRecordsAndMap;
  Micros created = 0;
  Micros claim_created = 0;
  bool awaited_first_claim = false;  // a hook has made it, and has offered it to no later claim
  bool claimed = false;              // that claim exists
  bool given_up = false;             // someone has deleted it, and it waits for its claim to go
  bool erasing = false;              // an uninstall has begun to delete the servers' data
  bool disposable = false;           // its storage class would delete it with its claim
};

// Those of any namespace. `configured` is that of the servers' configs, if that is known.
std::vector<Volume> ListVolumes(Release& release, const std::optional<Layout>& configured);

// Whether it is sure that no server has ever run on the volume. `pod` is its server's.
bool HasNeverRun(const Volume& volume, const ServerPod& pod);

// Throws Error if the class would delete a volume with its claim. Hooks set each volume that they see to be
// retained, but none runs when a volume is replaced by hand.
void RequireRetainingClass(Release& release, const std::string& storage_class);

// Whether Kubernetes would give it to a claim of that size. Throws Error if either is no quantity.
bool IsLargeEnough(const Volume& volume, const std::string& size);

// Notes its site, its cluster's name and what it holds, and has it outlast its claim.
void Keep(Release& release, const Volume& volume, Holding holding);
// Lets the release's next claim have a volume whose claim is gone.
void Offer(Release& release, const Volume& volume);
void MarkErasing(Release& release, const Volume& volume);

void CreateVolume(Release& release, const Folder& folder, const Layout& layout);
// Deletes it with its claim, but not its folder. A storage class then does with the disk as it would have.
void DeleteVolume(Release& release, const Volume& volume);
// Throws Error if a server's claim has been deleted, and doesn't go.
void AwaitDeletedClaims(Release& release);

// Every node. The selector is as for kubectl, and the tolerations are a pod's, as JSON.
std::vector<Candidate> ListCandidates(Release& release, const std::string& selector = "",
                                      const std::string& tolerations = "[]");
bool NodeIsGone(const Folder& folder, const std::vector<Candidate>& nodes);

}  // namespace ripplemap::chart
