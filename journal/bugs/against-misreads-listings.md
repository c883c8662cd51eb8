# `--against` refused one of nft's listings and misread another
State: fixed

**Found by** an independent tester of perimeters (a model).

**How it showed.** The output of `nft -n list ruleset` was refused. That of `nft -t list ruleset` was compared as if no host were inside and no socket guarded.

**Cause.** The reader knew protocols, flags and route types only by name. A terse listing leaves out the elements of every named set, and looks like a table whose sets are empty.

**Fix.** Each name may also be its number. A table whose named sets are all empty is refused, since the rules always list the hosts inside.

**Test.** `test_a_comparison_reads_a_numeric_listing_and_refuses_a_terse_one`, on real nftables.
