# Reverse lookups that did not finish passed for addresses without names

State: fixed

**Found by** an independent tester of the reports (a model).

**How it showed.** Behind 200 addresses with a dead reverse zone, a domain's blast radius lacked a caller and said nothing. Separately, two firms under `co.uk` were grouped as one.

**Cause.** "No name" and "no answer" were both an empty string, and a domain was any name without its first label.

**Fix.** An unfinished lookup has no value, and answers count those. A server asks again after 30 s, and after the addresses that it has not tried. libpsl knows the public suffixes.

**What failed.** `ares_gethostbyaddr` does not pass a resolver's failure on, so the lookup sends the query itself. The suffix list's private part would split a cloud's machines into a group each, so only its ICANN part is used.

**Cost.** A new library, libpsl.

**Test.** `Outside.SaysWhenLookupsDidNotFinish`, `APublicSuffixIsNoDomain`, and `tests/operator/commands_test.py`.
