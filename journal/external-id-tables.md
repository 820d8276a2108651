# External ID tables: 64-bit hashes in the files part

**Problem.** The hashes of 770,000 external IDs were 7.2 MB of the `mixed` storm's 35.1 MB of files parts, which set the floor of *ready*. The plan was to
send them after the files parts.

Two promises depend on them while text is pending: a repeated ID writes nothing, and a local write never fails or waits because of the network. A hook cannot wait
at all. An offline replica can keep both only if its files parts name the message, with a negligible rate of false matches.

| Option | Saves, MB | Outcome |
| --- | --- | --- |
| No table | 7.2 | Reopens `offline_external_id_duplicated` and `external_id_write_waits_for_download` |
| A third part, after all files parts | 7.2 until ready | Not built. Until it arrives, and after a kill in that time, every write with an ID must wait, fail or risk a duplicate |
| A Golomb-coded set of 22 bits an ID; a match fetches that chunk's text | 5.1, computed | Not built. Offline, it must refuse each repeated ID, and 3 in 10,000 new ones |
| 32-bit hashes in message order | 4.0, computed | Not built. Offline, it would drop 2 in 10,000 new messages |
| 48-bit hashes, and a bitmap in place of sequence numbers | 2.2: 35.13 to 32.90 | Built in fc171261, removed in a9ba120d. With the whole storm pending, a new ID matches with a probability of 3 in 10^9 |
| **64-bit hashes** | 0 | Kept. The same probability is 4 in 10^14 |

**The goal of 27.9 MB is missed by 7.2 MB,** which is 0.9 s of the direct route's floor at 2.5 GB/s.

The 48-bit table saved 6% of the files parts, and caused two wrong results under default settings:

- A false match returns the other message's ID, and silently drops the new message.
- It had another skippable-frame magic number from 64 IDs on. A replica of 0.3.1 ignored it, and could repeat an ID while the text was pending.

No saving justifies those. No release wrote the table, so the decoder is removed too. Storm figures between the two commits include the 2.2 MB.

The first bitmap counted the chunk's own messages. A slice of a files part keeps the whole table, also on a node of 0.3.1, so that would have named wrong messages.
The committed one counted the actor's messages from a sequence number on.
