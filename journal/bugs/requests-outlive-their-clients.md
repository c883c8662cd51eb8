# A form took gigabytes, and its work went on after its client had left

State: fixed

**Found by** our own probe of the API (a model), with forms of 16 MiB and a map of 4,000 services.

**How it showed.** A form of eight million empty fields took 1.8 GB. One that repeated a `label` or an `around` kept a core busy after its client had gone.

**Cause.** Only the comparison of rules looked for a client that had left, and nothing counted memory.

**Fix.** Every list that the map's index hands out is a point at which a request can end, so a question needs no check of its own. The readers of forms, YAML and nftables have one too. The program's allocator counts each request's heap. A request ends at 1 GiB, or over 64 MiB while all together have 2 GiB. Loading a version is shared work, and is neither counted nor ended.

**What was weighed.** Throwing from the allocator would need no checks, but protobuf and Abseil don't survive it. So a request can pass its bound by what it takes between two checks, such as writing out its answer.

**What it missed,** by an independent tester of the fix (a model). A `pod_label` of 4 MB was copied for each service between two checks, which took 7.7 GB. It is now refused over 317 bytes (`ServerTest.APodLabelThatKubernetesWouldFindTooLongIsABadRequest`). The notes of a trial had no check, and now have one, which has no test.

**Cost.** A read of a thread's variable for each allocation and each list.

**Tests.** `Questions.ThoseThatWalkTheMapEndOnceTheirClientHasLeft` and `RequestScope.*`.
