# Optional calls

## The problem

A hard dependency and one with a fallback both make their caller wait, so no hold of 3 ms can tell them apart. Both got the row "measured", and operators who knew better had no way to say so.

## The decision

`optional` and `note` are two more fields of a declared call, so there is one list in the catalog and one flag on a step. The search for a failure stops at such a step, and the search for a slowdown doesn't.

Stopping at the call alone is not enough. If `web` calls `orders`, whose call to `auth` is optional, then `web` has a `depends` edge to `auth`, which leaps over that call and would carry the failure after all.

| option | why not |
| --- | --- |
| Ignore leaps in a failure | A wait that no mapped call explains, as through an unlisted proxy, would be lost |
| Decide for each question | The ranking needs the same verdict for all services at once |
| **Mark a leap optional if calls explain it, but only by way of an optional one** | Chosen. It is worked out with the index, and only for leaps that begin above an optional call and end below one |

The spared caller is in a list of its own, and not among the rows that are hit, so a script that reads `affected` needs no change. Rules don't stop at an optional call, since a rule is kept only on evidence.

## What contradicts it

A proved wait doesn't show that there is no fallback, so the declaration stands. But such a fallback helps only once the caller gives up, and a frozen callee stalls it until then. The answer says that beside the note.
A declared call is also contradicted if a test has removed its edge.
