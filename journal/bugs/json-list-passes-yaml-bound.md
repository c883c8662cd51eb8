# A list of JSON passed the bound on YAML

State: fixed

**Found by** an independent tester of the bounds on requests (a model). A reader posted 16 MB of JSON as `against`. It was refused, but only after the controller had grown by 2.1 GiB. 0.4.0 grew by 3.7 GiB.

**Cause.** A list or mapping that begins a line may be a key, so yaml-cpp queues all its tokens before the first event, and the limit counted only events.

**Fix.** The loader first counts the text's commas and opening brackets against its limit on values.

**Cost.** Commas within strings count too, which matters only from half a million of them.

**Test.** `YamlReader.RefusesAListThatBeginsALineBeforeItIsScanned`, which was an expected failure before.
