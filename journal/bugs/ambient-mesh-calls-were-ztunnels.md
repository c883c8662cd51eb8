# Under Istio's ambient mode, every call was ztunnel's

State: fixed

**Found by** reading Istio's account of its redirection beside our code (a model), and then imitated.

**How it showed.** One process opened sockets in three pods' network namespaces. All their calls, and their listeners on port 15008, were given to that process's pod.

**Cause.** A socket's pod was taken from its process's cgroup, though a pod is above all a network namespace.

**Fix.** A pod's process that sends from another container's namespace is a visitor. Its sockets there take the place of that namespace's oldest process, which the sweep is asked to report. Until then they have no owner. The application itself needn't have sent anything, which matters because all its traffic stays inside the pod.

**Options not built.** The plan's lease for the sender's address would need no sweep, but it names the last pod for some seconds after an address is reused.

**Left.** The agent sees only the tunnels, so many connections look like one, and the application's own port isn't shown. A pod that ends before the next sweep has no owner. Only the naming was tested, and no map was drawn under a mesh.

**Test.** `AmbientTest.ASocketBelongsToThePodWhoseNetworkHasIt`, which was seen to fail.
