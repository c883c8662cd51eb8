# A collector's session that waited to read was never freed

State: partly fixed

**Found** by LeakSanitizer, in three tests of the collector, before any release.

**Cause,** by reading. A session that puts off its next read holds a pointer to itself, and nothing ends it if the server stops just then. That was rare while only a crowded collector put reads off. cd59bf67 did so after every heartbeat, to save a packet.

**Fix.** That saving is undone. A crowded collector that stops can still leak such a session, as its process ends.
