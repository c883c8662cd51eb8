# Refusals went to the wrong caller, or to none

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** `health orders` gave 0 refusals while all its connections were refused, because another service on its host made the same call. A script's refusals went to the host's only known caller.

**Cause.** A failed connection had no owner, so one was guessed from the last hour's calls.

**Fix.** The agent notes each socket's owner as it begins to connect, and counts each owner's failures. The guess is deleted. A refusal with no owner, as from an exporter, makes the likely callers' refusals unknown, and the answer says that connections are failing.

**What failed.** We looked for a better guess first. None tells an idle service beside a busy script from a service that keeps trying.

**Cost.** Each new connection takes two look-ups and a deletion more in the kernel. That was not measured.

**Test.** `HealthMeter.ARefusalIsAServicesOnlyIfItsOwnProcessWasRefused` and `FindHealth.RefusalsThatMayBeACallersAreUnknownAndNoted`.
