# Generations of the administrator token

## Problem

The administrator token was replaced by creating a stored token, and editing each node's configuration. Nothing recorded which token
was later. Nodes inferred that from the configurations of running members, and a restore from the modification time of `admin.token`.
Seven bugs came from it, and several fixes caused the next one.

## Options

They were compared on paper.

| Option | Outcome |
| --- | --- |
| Keep inferring the order | A return to the original token and a `touch` of its file leave equal evidence, and need opposite answers. |
| A number only in each configuration | A node with an old file would accept the old token until someone edits it. |
| A number in the token, the configuration and shard 0; the highest wins | Chosen. |

## Decisions

- **The number is part of the token,** so `admin.token` is still one line that scripts can read.
- **The command uses the cluster secret.** With the old token, a failure between the commit and the write of the file would lock the operator out.
- **Every node polls shard 0,** twice a second, also without user tokens. That is how it learns of a rotation.
- **A restore from an old directory creates a new token.** Keeping that directory's would revive a replaced one.
- **Suspension stays for the tokens of earlier releases,** whose backups still lack the evidence.

## Members that miss a rotation

A paused member kept the replaced token for as long as shard 0 had no host. The token cannot both work without a quorum and end without
an answer from a member, so one of the two had to change.

| Option | Outcome |
| --- | --- |
| Treat it like a user token: accept it only within 5 s of a confirmation by shard 0 or a majority | Not built. `status` and `force-recover` are needed exactly when neither exists, so the replaced token would keep those, and a restarted node would refuse every sync during an outage of shard 0. |
| Only exchange generations between members | It passes the scenario, but two paused nodes that reach nobody else still serve their threads. |
| The command succeeds only when every member has stored the generation; members also exchange it | Chosen, as for the cluster secret and the cluster version. A rotation beside a dead node takes effect on all others, and then fails with that node's address. |

Only the node token may announce a generation. Otherwise the replaced token could plant a higher one on a stale node, which would spread it.
