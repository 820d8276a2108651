# Sign-on and the audit log

An administrator had to deliver a token to each user, and nothing recorded who had read a thread. None of the rejected options was built.

## Sign-on

| Option | Why it was or was not chosen |
| --- | --- |
| Nodes verify the provider's JWT on each connection | Every client needs a refresh loop, a storm depends on cached keys, and `cdg token revoke --user` does nothing. |
| A signed, unstored token, like a delegated one | It has no root, so it needs a new revocation list, and delegation needs a second kind of root. |
| **The node exchanges the identity for a stored token** | Revocation, delegation, outages of shard 0 and all interfaces work unchanged. Each sign-on makes the nodes list the tokens again, so it also deletes the expired ones. |

The cluster is the provider's only client, also for `cdg login`. So the provider needs one registration, and the command needs neither the client
secret nor the certificate pin, which arrives in the token. A link with the hash of a secret that the command has chosen was rejected: whoever
sends such a link to a colleague gets that colleague's token. The token instead goes to a listener on the browser's own machine, in a form.

The settings are in shard 0 and not in each node's file, because a change of roles would otherwise be a rolling restart.

Not built: renewal with a refresh token. Nodes would hold credentials for the provider, and a provider that rotates them needs one refresher at a time.

## Audit

| Option | Why it was or was not chosen |
| --- | --- |
| Each node's log file | It is lost with the node. |
| One audit shard | A write and its event cannot commit together, and every session would write to one leader. |
| A read waits for its event | It puts a commit before the first download of each session, and stops reads while a disk is full. |
| **Keys in the thread's shard** | A write's event is one more put in its batch, once an hour for each user and thread. A read's event is one small entry, proposed ahead of the read. |

A key is the hour and a hash of the other fields, so retries, restarts and several nodes cannot multiply events, and a period is one scan. A storm of 300 users
adds at most 300 puts for writes, and 300 entries for each node that serves it, beside 15M deltas. Each other upload costs one hash lookup.

Not built: retention. A node with a wrong clock would delete the log, so it needs an explicit command.
