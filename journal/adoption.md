# Adopting services

## The problem

The map needed a file of every host, address and port, from operators whose trouble is that they have none. `catalog discover` drafted one, but by hand, and once.

## The design

The agent runs `discover`'s own finder over its own batches, and keeps what lasts (`agent/survey`). It sends that with its check-in. The leader fetches the check-ins from each controller,
applies the rules, and hands the result on as leases (`members/adopter`). So watching, exemptions, the check of the unit and the file's precedence are the same code as for Kubernetes.

A CMDB's row is a rule, so there is one matcher. Rules are indexed by host, unit or port.

What must outlast a leader is in two labels of the lease, `gone_since` and `budget_of`, and in the host's `silent_since_us`. A timer in memory would never reach 8 days in a cluster that is upgraded weekly.

## Options

None of the others was built.

| option | verdict |
| --- | --- |
| The leader runs `discover` every minute | It would read every record of the estate in one process |
| Surveys travel in the agents' health, through the collectors | No new port, but the leader fetches all health again and again, and agents need the controllers for renewal anyway |
| Adopted services as ordinary catalog entries | It was my first plan. Each new instance or label would have been a catalog version |
| `discover`'s names | They depend on the whole draft: `nginx` becomes `nginx-80` when another host has one on another port, and `port-8000` merges unrelated programs. An adopted name depends on its own host alone |
| Adopt on every host | An upgrade would change the map of everyone who has a catalog. Hosts from `init` need a rule |
| The first host to report an address keeps it | A floating address, or a clone's, would name the wrong host. It is nobody's until one is silent |

## Measured

`tests/stack/joining_scenes.py adoption`, on two shared cores: all three calls were on the map 39.1, 39.8, 40.7, 36.0 and 37.3 s after `join`, against a target of 120 s.
In four of those runs two calls were proved 15 to 22 s after a rule allowed holds. The second run failed at that step: every role stalled for about 95 s, while the machine was short of memory and its load was over 500.

With the agents running first and a rule that allows holds, four new servers, two of them `python3` in no unit, were named and two calls proved 29 s after they started, in two runs.

Of 46 variants of a CMDB's export, 36 read the same, 4 differed as they should, and 6 were refused with their cause: control characters in a name, and no rows.

A model that tried the product as a user exempted the unit `postgresql` where `postgresql@15-main` ran, and a later rule held it in silence. So `catalog apply` now refuses a new exemption that fits nothing, unless it is given `--ahead`.

## Not done

- The survey's cost on a busy host was not measured. It reads about 256 KiB of batches in a span at most.
- The leader goes through all hosts at each catalog version, and each check-in carries the whole survey. At 15,000 hosts both should be by change.
- Calls from before an adoption stay as rows of an unlisted program, such as `mailer.service`. Their remedy says so only for a unit or a container. They were still there after 100 s. The table of seen calls should give them to the instance.
- Nothing tells when an exemption ceases to fit, as when its unit is renamed, and the API doesn't check new ones.
- A lease can't give a port at one address of a host.
