# `init --move` resets an edited page address, and ignores the new site's retention

State: open

**Found by** a retester of `init` (a model). The option is new in this release.

**How it shows.** A controller whose page listened on `127.0.0.1:8443` was moved, and other machines could then connect to it at the default port (2 of 2).
A collector that was moved to a site with a retention of 9,000 minutes kept its own 1,440. That was seen only in the configs, and would expire records early if all of a site's collectors came that way.

**Cause,** by reading. `MoveListeners` always calls `SetServerListeners`. Only a new collector takes its site's retention.

**Fix.** None has been tried.

**Test.** None yet.
