# Strict rules cut a proved caller that is a transparent proxy

State: closed: no rule can tell the proxy from its clients, and the answer says so

**Found by** an independent tester of the clients (a model), with HAProxy's `usesrc clientip`.

**How it showed.** `lb calls be` was proved, and `perimeter be --strict` cut lb's calls. The answer listed the proxy's client as blocked, and the dry run exited with 3.

**Cause.** The proxy calls from its clients' addresses, and an edge admits only its caller's own.

**Why it stays.** At the server, the proxy's packets have the addresses and ports that its client's own would have. Any rule that admits them admits that client directly, which `--strict` promises not to do unless it is reviewed. The default rules and a reviewed list both admit it.

**Test.** `test_strict_rules_admit_a_proved_transparent_proxy`, expected to fail.

**Since [the redesign](../rules-for-each-host.md).** The expected failure demanded the impossible. `test_a_transparent_proxys_clients_are_said_to_be_cut_until_they_are_reviewed` demands that the answer says what the rules do.
