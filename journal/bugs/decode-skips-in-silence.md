# `flows decode` left records out, or made them up, and exited with 0
State: fixed

**Found by** an independent tester of the inputs (a model); the raw v9 file by an independent tester of the clients (a model). Dry runs and `catalog discover` read this output.

| input | it printed | cause |
| --- | --- | --- |
| 1,000 messages before the first template | 3,560 of 11,000 records | The collector's bound of 256 waiting sets |
| IPFIX over TCP, 802.1ad tags, IPv6 fragments | none of them | Only plain UDP was read, and the rest was not counted |
| Records longer than their template | 6 for 5, five made up | Only a message's fault was read, not its doubt |
| 200 raw v9 messages | 2,080 of 4,000, and a false complaint | v9 states no length, so the file was one message |

**Fix.** `DecodeFiles` returns why anything was left out, and the command then exits with 1. Any number of sets may wait. TCP streams are put in order. A set that its template doesn't fit gives no flows, in the collector too.
A raw v9 message ends where a set's ID would be a protocol's number. Fragments are named and not joined, and a capture with no exports at all is an error.

We weighed failing on gaps in the sequence too. But 6 of the 16 real captures have them, and nothing in such a file is skipped, so they get a note.

**Tests.** The suite `Files`.

**Cost.** Two of the 16 real captures have sets whose templates never come. They print the same records, and exit with 1.
