# One long list in JSON grows a controller by 2 GiB

State: open

**Found by** an independent tester of the bounds on requests (a model). A reader posted 16 MB of JSON as `against`. It was refused, but only after the controller had grown by 2.1 GiB. 0.4.0 grew by 3.7 GiB.

**Cause.** A list or mapping that begins a line may be a key, so yaml-cpp queues all its tokens before the first event, and the limit counts only events.

**Not tried.** Reading JSON with a JSON parser, or counting a text's commas and brackets first.

**Test.** `KnownIssue.AListThatBeginsALineIsScannedPastTheLimit`.
