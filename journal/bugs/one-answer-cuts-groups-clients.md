# One answered query made the rules cut a group's true clients

State: fixed

**Found by** an independent tester of a fix (a model).

**How it showed.** A service took a one-way feed at a group, or answered its clients at the group, as mDNS does. Another host sent one query there and was answered directly. The first default rules then cut the feed and the mDNS client.

**Cause.** A [fix for strangers](group-stranger-becomes-client.md) assumed that a port which answers one of a group's senders answers all its true ones, each at its own address. It refused the others for 8 days.

**Fix.** That part of the fix is undone. Sparing a port that itself sends to the group would have saved mDNS but not the feed, whose records are the same as a dropped stranger's.

**Test.** `PerimeterTest.SoTheyAreIfThePortHasAnsweredAnotherSender`.

**Cost.** A recorded stranger is again admitted at such a group, with a warning, and becomes a client if it is answered. That is a known issue.
