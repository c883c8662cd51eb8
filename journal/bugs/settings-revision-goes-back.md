# A controller gave an earlier revision of the settings

State: fixed

**Found by** `ripplemesh faults --seconds 300 --seed 3 --no-agent app-north`, once, on 3ba4415f.

**How it showed.** A controller gave revision 60 after it had given 61. One controller was down, another was cut off one way and had a full disk, and so had an etcd member. Both revisions had the same policy and catalog.

**Cause,** by reading. If a reader can't make etcd's settings safe, and they differ from the head's only in pauses, `GetSettings` gives the head's. That lets a command begin while a pause is unconfirmed. But the later revision may have been safe and shown before. The code is as in 0.5.0.

**What it costs.** A command that is tied to the earlier revision can only be refused as outdated. No setting is lost.

**Fix.** A reader is now refused, and only a command may ask for an earlier revision. `status` still shows a pause that has one copy, and says that it is unconfirmed. `WithOneCopyAPauseActsButNoSettingIsConfirmed` had demanded the earlier revision.
