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
creates only an old disk, which recovery already tolerates.
