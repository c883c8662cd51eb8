# Reading the interfaces off the agent's main loop

**The problem.** Listing interfaces, and asking which programs they have, takes a lock that the kernel has once for all namespaces. While many interfaces are made or deleted, that can take seconds.
The agent did both in its main loop, so it missed the census at a span's start, and the span was incomplete. Its lease lapsed too.

| option | why not |
| --- | --- |
| Keep a list from the kernel's announcements, and never ask | The check for other tools' programs takes the same lock, and announcements can be lost |
| Check on another thread, and seal with the last result | A span would be sealed as complete before anything had vouched for its end |
| **Check on another thread, and let only the seal wait** | Built. It waits for up to 5 s, which is as long as its records' owners are remembered. After that the span is incomplete, as before |

A thread is started for each round, so an idle agent has no more wake-ups. Looking up a route takes no such lock, and stays in the main loop. The surveyor already had a thread of its own.

`PatrolTest` holds a lock against the round. The effect on a machine that is really making thousands of interfaces was not measured.
