# Joining, renewal and revocation

## The problem

In 0.3.1 `init` made every key on one machine, and someone copied a folder to each of 1,500 hosts. A renewal needed a restart, and a leaked key needed a new authority (B70).

## The design

**Controllers sign.** Each has the authorities' keys, and serves a join port that needs no client certificate. Port 7440 stays closed to agents.

**A token is stored nowhere.** It is an invitation with an HMAC by the authority's key, the digest of the authority's public key, and the join ports: 199 characters for three controllers.
The name is what must be claimed once, and that is a compare-and-swap on the catalog, whose host entry keeps the key's digest. The host saves its key before it asks, so a lost answer doesn't lose it the name.

**A renewal keeps the key and the subject.** Only one file changes, so there is no moment with a key that doesn't fit. The subject has the time at which the key was first certified.

**A revocation is a name and a time.** It covers every key of that name that was first certified by then, so a thief can't renew his way out. Two lists join by taking the later time.
So settings, backups, strays and each node's own copy can be joined in any order, and a controller puts back what the settings have lost.

**Every node checks in** at one controller, servers each 2 s and agents each 10 s. That one call carries revocations, renewals, the list of collectors and the host's survey.

## Options

None of the others was built.

| option | verdict |
| --- | --- |
| An intermediate authority for each controller | It would let one controller be revoked after a leak. But 0.3.1's root has `pathlen:0`, so every node would need a new root first. A controller's folder also has the operator's token and can write to etcd |
| Revoke by serial number, with a CRL | Controllers don't know the serials that `init` made, each renewal has a new one, and operators know names. etcd could have read a CRL, which is the loss |
| Short certificates in place of revocation | A cluster that is off for longer than their life could not start again |
| A generation number in place of the time | `init` runs with no cluster, so it can't know the next number. After two `--new-key` the revocation would miss, and say that it had not |
| A new key at each renewal | Two files must then change in one step, for gRPC and for etcd |
| Have gRPC watch files in the data folder | A lost or hung disk would then cost a collector its connections. The watched files are `memfd`s, swapped by `dup3`, and etcd opens them through `/proc` |
| The whole authority's certificate in the token | It saves one unverified call, for a token about four times as long |

gRPC 1.51's ordinary client credentials can't be reloaded, so all channels moved to its `TlsCredentials`, which it calls experimental. Their verifier is also where a revoked server is refused.

## Kubernetes

The TokenReview reference says that a client which names an audience must check it in the answer, and that an empty list means the API server's own.
KEP-4193 says that a review of a pod's token checks the pod, and not that its node still exists. The review itself belongs to the Kubernetes client.

## Trials

On two cores of a busy machine.

| trial | result |
| --- | --- |
| Certificates of 60 s on every role, with the command line | No node restarted. After the first certificates had expired, seven ports on three machines showed valid ones, etcd's too. One run |
| From `revoke` until the node had stopped | Servers 0.5 to 3.5 s, and an agent 4.5 and 8.0 s. Two runs |
| A cluster made and run by 0.3.1, then by the new program | 0.3.1's commands worked. Its reader could be revoked with joining still off. After `init --joining`, hosts joined. One run |
| 200 joins, 50 at a time, with the 200 commands on the same cores | All succeeded, in 24 s and 123 catalog versions. I had expected far fewer versions from the batching. One run |

`init` at first left joining off for new clusters: CLI11 sets an `optional<bool>` flag to false before it parses. Only the whole-cluster scene showed it.

## Not done

- `join` under a real systemd was not run.
- etcd checks no revocations, commands don't check servers', and a connection that is open to a revoked server lasts.
- The list is capped at 64 KiB and never pruned. An estate that rebuilds hosts under their old names would fill it. The catalog's `certified_us` could stand in for those entries.
- Agents are spread over the controllers, but 15,000 of them were not tried.
