# A refused query blamed the collectors, and `49 152` became two ports

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** With a reader's config, `flows query` said only that the collectors were out of reach, and with `--partial` that nothing was stored. In a catalog, `49 152` was read as two ports without a word.

**Cause.** The query dropped each collector's error. And 49 was on the list of well-known ports, after which a space is taken to part two.

**Fix.** The message gives the first collector's error, and a query with doubts doesn't say that nothing is stored. 49 is off the list, so that text is refused as unclear.

**Test.** The catalog's test of unclear ports has the case. The message has no test.

**Left as it is.** `25 587` with a no-break space is one port, since that is how spreadsheets group thousands.
