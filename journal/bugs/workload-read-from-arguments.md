# An interpreter's options hid which script had a port

State: fixed

**Found by** an independent tester (a model), on a cluster with agents.

**How it showed.** `node -r ./tracing.js shop.js` ended, and `node -r ./tracing.js billing.js` took its port. Within 22 s, billing's call was proved as shop's. The same happened with `python3 -W ignore`,
and with any second program if the first had named its script after 512 bytes. Ordinary upgrades went wrong the other way: a new option, `shop-41` to `shop-42`, or a new date in the file's name
made the service a stranger at its own port, so nothing from or to it was proved. Only `command: python3` ended that.

**Cause.** An option's value was taken for the script, and a script that was cut off matched every other. Only dotted numbers and hashes counted as versions.

**Fix.** 3575cf6e skips options' values, and drops build numbers and dates. Since b920d7f7, an unknown script matches only another unknown one.

**What stayed open.** Two programs of one interpreter that both named their scripts after 512 bytes passed for one. Long lines are now [abridged, and not cut](../identity-apart-from-place.md#two-workloads-that-passed-for-one).

**What held.** These made no stranger: a binary upgrade of nginx, reloads of HAProxy and gunicorn, `gunicorn` restarted as `python3 -m gunicorn`, and Redis restarted with and without its process title.
A stranger that came while the agent was dead was noticed, and a call to a stranger was not proved in 50 s.

**Tests.** `tests/stack/workloads_test.py`.
