# Starting a cluster on empty volumes

Three nodes with generated configurations and empty volumes never got a host, because only `cdg cluster init` wrote data. That rule is what keeps three
lost disks from becoming a new, empty cluster, so it had to stay. None of the rejected options was built.

| Option | Why it was or was not chosen |
| --- | --- |
| Nodes create the cluster when all are empty | That is also the state after all disks are lost. |
| A flag, or a deadline, in the shared secret | It stays in the manifests, and covers any loss before the deadline. |
| A request to running empty nodes | They would have to erase a directory that may have received data meanwhile. |
| **An empty node waits, and one command writes the data of one node** | The others recover from it as from any survivor, so replication has no new case. |

One node has every shard only in a cluster of up to three, so larger ones start with three and grow. A bootstrap beside stopped nodes that have data
seemed to create only an old disk, which recovery already tolerates.

## The identity of a bootstrap

That was wrong. Once the second cluster had a majority, the volumes of the first were the old disks, and erased themselves. Backups and the
bucket could not tell the two apart either. The secret is read-only, so a bootstrap cannot record in it that it has run.

| Option | Why it was or was not chosen |
| --- | --- |
| A new restore ID | A restore replaces its predecessor: the first nodes would exit, and the backup directory would follow the empty cluster. |
| A bootstrap ID beside the cluster ID | Packets, stores, manifests and the bucket's prefix would each need the new field. |
| A wholly random cluster ID | The operator's directory and the secret could no longer recognize their own volumes and backups. |
| **A cluster ID with 8 bytes of the directory's, and 8 random ones** | All existing checks separate the clusters, and no format changes. The directory compares only its half. |

An empty node asks the running peers for the ID, and waits while they differ. A cluster that release 0.4 has bootstrapped keeps its ID.
