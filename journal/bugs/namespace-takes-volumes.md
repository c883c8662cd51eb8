# Deleting the namespace deleted a storage class's volumes

State: fixed

**Found by** the author of [an earlier fix](reinstall-hung-after-namespace-deleted.md) (a model), by reading.

**How it showed.** Install with a class whose policy is `Delete`, and delete the namespace with no upgrade or uninstall. Every record and the map are gone.

**Cause.** Only hooks set the volumes to `Retain`, and an install's only hook ran before they existed. A failed upgrade left its new servers' volumes likewise.

**Fix.** With a storage class, a hook after the install waits for the volumes and keeps each as it comes. An upgrade keeps the new ones even if it fails.

That left a volume that the class makes while no hook runs, as when a claim is deleted by hand. We had assumed that a hook sees every volume. Now the hook before an install or upgrade reads the class, and refuses one whose policy is not `Retain`.
`servers.acceptDeletingClass` waives that, since most clouds' default classes delete and an installed release can't change its class. A class that doesn't exist or has no provisioner makes no volumes, and passes.

**Rejected.** Something that always runs could keep it, but would need the right to change any of the cluster's volumes, for good. A class of the chart's own would change the StatefulSets' claims, which Kubernetes refuses in an upgrade.

**Cost.** `helm install` waits for the volumes, and fails after four minutes without them.

**Tests.** `HooksTest.TheyNeedNoUninstallForThat`, `NorDoThoseThatAFailedUpgradeHasAdded` and `AnInstallWhoseVolumesNeverComeFails`, which failed before the fix. `OnlyAClassThatKeepsAReplacedVolumeIsAccepted` has the replaced volume.
In the Kubernetes lab, three volumes of a class with the policy `Delete` outlasted the namespace, and the next install took them up. They were made by hand, as the lab has no provisioner.
