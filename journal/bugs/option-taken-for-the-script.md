# An option's value passed for an interpreter's script

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** `perl -I /opt/lib billing.pl` took the port of `perl -I /opt/lib orders.pl`. It was held, and its call was proved as that of orders.

**Cause.** After an unknown option, any word with a dot or a slash was the script, so both were `perl lib`. `dotnet exec`, and a folder with a space in its name, did the same.

**Fix.** Only a word with a script's suffix, or in a `bin` folder, is surely the script. After any other, the next such word is added to the workload's name.

**What we rejected.** A list of each interpreter's options would always be short of one, as [the last fix](workload-read-from-arguments.md) was. Putting the sure word in the other's place would make each saved tenant a stranger at its own port.

**Cost.** One more file name may be kept for a process.

**Test.** `Workload.WhatMayBeNoScriptHidesNoneThatFollows`, which was seen to fail.
