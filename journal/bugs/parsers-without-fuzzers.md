# Most parsers had no fuzzer

State: partly fixed

**Found by** a list of the parsers that the API or a file reaches (a model).

**How it showed.** Only catalogs, batches, exports and rules in force had fuzzers, and those ran for a fixed time, so CI could fail now and then.

**Fix.** Twelve more cover the API's parameters, saved maps and tests, configs and join tokens, certificates, captures, files of flows, waiting exports, stored versions, saved evidence, a collector's files, pulses and Kubernetes objects. CI gives each a fixed series of inputs, under caps on memory and time. We did not rely on libFuzzer's `-seed`, since its choices follow coverage, which can vary with addresses and clocks.

**What they found,** in one or two minutes each on a crowded machine:

| input | what happened | test |
| --- | --- | --- |
| A `pod_label` that is not UTF-8 | An exception that the API answers with 500 | `ServerTest.APodLabelThatIsNoTextIsABadRequest` |
| A stored file of a few bytes that claims a large size | Up to 1 GiB was taken before it was refused | `Packing.TakesNoMemoryForASizeThatTheDataCannotHave` |
| A YAML text of one byte | An exception, from our own change of a few minutes before | `YamlDocuments.AreReadWholeAtAnyLength` |

**What is left.** The runs were short. No fuzzer reaches the history's index, the bulletin, or the small files of a collector's ledger and of an agent, beyond their common frame. HTTP's own syntax is left to Boost.Beast.
