# The cluster version

## Problem

Nodes compared their protocol versions for equality, and a node migrated its manifest when it opened it. So each new format meant stopping all
nodes, with no way back. Witnesses, new frames and the deltas of format 4 all needed one. Release 0.3.1 cannot be changed, so it had to take part as it is.

## Where the version lives

| Option | Why not, or why |
| --- | --- |
| A field of the membership, activated by an entry in each shard's log | The entry that proposes it is itself a new format, in a log that 0.3.1 may open again. 0.3.1 takes a record that it cannot decode for damage and quarantines the directory, so a rollback of all nodes would have emptied all of them. The manifest had to change first anyway, and shard transfers would have bypassed the entries. |
| The version byte of the manifest, spread by every packet | Chosen. The version only grows, so it needs no consensus: one confirmed check that all members support it, then any order of delivery is right. Data cannot overtake it, because both are in one packet. |

The cost is that a finish needs every member to be reachable. Recording each member's version would let a stopped node count, but it may have been rolled back since.

## How a program announces its latest version to 0.3.1

| Channel | Option | Result |
| --- | --- | --- |
| Peers | Another ALPN identifier | Absent without TLS, and invisible to the simulator. |
| Peers | Unused bits of the conditions in each packet header | Chosen. 0.3.1 truncates them. It costs two bytes in a packet. |
| Clients | Another ALPN identifier | Absent in plaintext and on WebSocket, and lost at a relay. |
| Clients | Version 4 in the preface, and a second attempt with 3 | One more connection for each sync until the cluster is upgraded, and 0.3.1 marks the refusal only by English text. |
| Clients | A suffix of the token | Chosen. 0.3.1 hashes a token only up to its first dot, and its relays pass the whole field on. |

## Deltas that the cluster does not accept yet

Letting the host refuse them ends the session, which also stops downloads and redactions, and a node of 0.3.1 cannot name the missing step.
So the client withholds them, as it does for a token without the write role. The host checks again.

## What was checked

The scenario `rolling_upgrade` runs the binary of 0.3.1: eight writers of both releases sync throughout an upgrade, a rollback, a second upgrade
and the finish, with no failed sync and no lost message. `format_4_waits_for_upgrades` follows a real merge through both refusals.

What had been written since 0.3.1, before there was a version, is readable by it. Only a restore suspends tokens or starts a drill, and a restored
cluster has version 4. The result IDs of blobs are erasures of IDs that no blob has, which 0.3.1 stores and ignores. The scenario redacts blobs in each mixed state.

## What was deleted

The fallbacks for running programs of 0.3, such as a second form of three requests and the lookup of a timeline's origin. One of them matched the English text of a refusal.
An upgrade from 0.3 now stops all nodes. Its data still opens.
