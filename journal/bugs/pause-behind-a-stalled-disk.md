# One controller's stalled disk held up `pause` for 20 seconds

State: fixed

**Found by** an independent tester of the core (a model), who froze one controller's file system just before it deleted an old state file.

**Cause.** Two things. The replica deleted files under the lock that every request takes first. And a client gave each controller 20 s, since a stuck one still answers on its connection.

**Fix.** Deleting has a lock of its own. Reading it showed a second bug: a blob that was stored again could be deleted between its write and the note that it is in use, so the note comes first.
Both calls of a pause give each controller 0.5 s, and five times more in each round in which all were slow. Sending it to several is safe, because
[a command takes effect once](commands-not-tied-to-what-they-saw.md).

**Test.** `Controllers.APausePassesAStuckController`.

**Cost.** Over a link with a round trip of several hundred milliseconds, a change may need a second round.
