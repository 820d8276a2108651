# Tokens and peer authentication

These choices were made by analysis and are covered by process tests; the alternatives were not built.

## Verifying tokens

Any node must verify a token in the first round trip of a connection, and a revocation must have a
definite effect.

| Option | Consequence |
| --- | --- |
| Signed tokens | No lookup, but revocation needs a replicated list anyway |
| A quorum read for each connection | A reconnecting fleet sends 50,000 reads to one shard |
| **A cache of all records with a 2 s lifetime** | One small read every 500 ms for each node |

`cdg token revoke` waits for the cache lifetime, so no node accepts the token afterwards. A token that
is missing from the cache forces a refresh, so a new token works immediately. The cost is that new
connections with user tokens wait while shard 0 has no host. The administrator token is in the
configuration instead, because `cdg cluster force-recover` is needed exactly when there is no quorum.

The first version applied `max_connections` to all connections. A full node that hosted shard 0 would
then have kept the other nodes from refreshing their caches, so the node token is exempt.

## Who may replicate

Mutual TLS is the usual answer, but a supplied corporate authority also signs machines outside the
cluster, and a loopback cluster has no certificates. Peers prove possession of a cluster secret instead,
bound to the TLS session. A removed node keeps the secret until its directory is erased; there is no
rotation short of a backup and restore.

## The viewer

The viewer could read the local shard store, but a node holds only some shards, and merging would run
beside replication. Instead the node syncs a temporary replica as an ordinary client. Redaction and
deletion reach that replica by the usual path.
