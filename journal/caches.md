# Blocks by hash, through caches

## Problem

In the `mixed` storm, 300 replicas on 38 machines each download 188 MB from three nodes. That is 56 GB, and rejoin p99 was 28 to 29 s
against a floor of 23 at the nodes' raw TCP rate. A site node on each machine had given 10 to 13 s, but it holds a certificate that every
client trusts, sees tokens and text, and still costs the nodes 38 copies.

## Options

Only the choices were built. The others were rejected on paper.

| Question | Options | Choice |
| --- | --- | --- |
| What a cache holds | Plaintext, behind TLS and tickets that the host signs; ciphertext | Ciphertext, with a key derived from a cluster secret and the plaintext. The ID and the key are the authorization, so a cache has nothing to check, leak or renew, and its links need no TLS. A replica decrypts in place of TLS |
| Integrity | The tag of AES-GCM; a hash | BLAKE3 of the ciphertext. Every reader has the key, so one could forge a tag. The hash also lets a cache reject a wrong block |
| How the first cache gets a block | With its own token; from a port of the node that serves blocks by ID; through a replica | Through a replica. The cache needs no credential and no route to the cluster, nodes get no new listener, and proxies work unchanged. It puts a replica's sync thread on the path of one copy |
| When that replica gets it | The host pushes it with the first reference; the cache asks | The cache asks. A push saves a round trip, but is wasted when the cache has the block, and the cache must guess how long to wait for it |
| Where references travel | On the session; on a delegated fetch | A fetch from the host. No acknowledgement waits behind a block, and any failure is the existing resume. It doubles the host's connections in a storm |
| Who picks a cache's source | Rendezvous hashing; the host | The host, in arrival order. A hashed root may not have reached the block yet. In arrival order, a slow machine is a leaf, and a route has no cycle |
| Streaming | Within a block; by blocks | By blocks of at most 1 MiB, each verified before it is passed on. A hop takes about 4 ms at 300 MB/s |
| Storage | Disk; memory | Memory. A restart costs one more download, and nothing needs erasing |

Routes reach a cache through its replicas, which are sandboxes. So it dials only within `--peers`, and sends only a fixed greeting until the
other end has answered as a cache.

**Redaction and deletion.** Nothing tells a cache, and no promise depends on it: the host names no block of the old text again, and refuses to
send one that it has named. A session that got a key before the redaction could have downloaded the text then. The ciphertext expires after five minutes.

## Result

Full size, on three nodes and 38 machines with 8 cores. Seconds at p99, one figure for each run; each row had its own machines. Other changes
landed between the rows, so only columns compare.

| Commit | Cached: rejoin; ready | Direct: rejoin; ready | Floor of the direct route |
| --- | --- | --- | --- |
| 9555b9f6, before caches | | 29.1, 28.0; 12.7, 10.9 (the last replica) | 23.0 |
| b5f05670 | **6.3, 5.9; 5.7, 5.3** | 26.0; 7.9 | 21.9 |
| The same, with four caches paused halfway | 6.7; 6.6 | | |
| ad630490, with head views, on machines that lost up to half of their cores to the hypervisor | 8.1, 8.3; 6.8, 6.9 | 25.9; 8.4 | 25.8 |
| 0afac22a, the range of four runs | 6.7 to 7.8; 6.3 to 7.6 | | |

The targets of 5 and 3 s are missed in those runs. At b5f05670, all caches together got 249 to 251 MB from the host, including the thread's
earlier history, which is one copy. They exchanged 9.1 GB, and none sent more than 1.3 times its share. Of the host's 732 MB, the rest
went to replicas directly: their first windows, the message that each reads, and the entries near their own. At 0afac22a the caches got 265 to 275 MB
for a log of 188, with 10 to 39 probes and 7 to 13 sources left as slow: on saturated machines, healthy peers are sometimes blamed.

### Faults

`measure_cached_storms`: 38 caches with one replica each and a log of 93 MB, in virtual time without CPU costs. Four caches fail halfway.

| Those four are | Rejoin, ms | MB from the nodes | Replicas that left |
| --- | --- | --- | --- |
| Healthy | 1,254 | 93 | 0 |
| Dead; corrupting | 1,271; 1,267 | 274 | 4 |
| Paused | 2,291 | 274 | 4 |
| Slow: 0.1; 3; 20 MB/s | 2,291; 3,357; 3,856 | 274; 269; 113 | 4; 4; 1 |
| Sending only heartbeats | 3,427 | 342 | 4 |

Leaving a cache is dangerous: if all replicas blame theirs for a slow host, they add 300 downloads. These designs ran in the simulator, with 10
caches and 30 replicas.

| How a late source is judged | A cache at 3 MB/s | A host at 3 MB/s |
| --- | --- | --- |
| A block is late after 0.4 s and more for each hop; a probe of the host must be four times as fast | Three innocent replicas left too. No single block was late | 3.7 copies left the host |
| Also by the source's total delay | Only its own three left | 7.1 copies. A probe passes the root's queue, so it often won |
| A slow probe wins only if no other block arrives meanwhile | The same | 3.7 copies, but five replicas left healthy caches, for the same reason |
| **A replica compares for longer, and needs a factor of 8, after a slow probe** | The same | 3.4 to 3.7 copies; none left |

The extra copies on a slow host are probes. The test first allowed three copies, which was a guess; it now allows half of one for each cache.

## Later changes

| Change | Evidence |
| --- | --- |
| Use the cache also near a session's own upload (ca1dc49f) | A fetch cannot skip own entries, so they had to be a small share of it. By subtraction that rule sent about 300 MB directly, mostly from the 50 MB/s that a busy host allows downloads. Not measured alone |
| Head views through the cache (7c1d6a22) | 38 copies leave the mergers instead of 300, by construction. Caches do not exchange them, because only the host tracks caches. Not measured alone |
| A replica takes 3 MiB at a time, and its cache prefetches the rest (2fe81c77) | The sync threads of four replicas first touched 92, 111, 133 and 143 MB before, and 71, 85, 126 and 130 after. One run each, with other commits between them |
| Transcripts wait until seven eighths of the cached replicas have the files, not three quarters (2fe81c77) | Not measured. With a stricter share, a tenth of the caches could hold back everyone |
| Downloads through caches get four times a busy host's budget | At 0afac22a that budget was 20 MB/s, and replica machines were 55 to 70% idle during the uploads while 35 MB of files parts waited. In the simulator, with 40 backlogs of 1.9 MB and no CPU costs: acknowledged in 304 ms instead of 288, and ready in 328 instead of 357. Not measured alone on machines |
| A session's own frames go before its cache's blocks | A fast cache filled the inbox in every turn, so a requested message waited: 1.1 s at p99 at 0afac22a. Found by reading the code; the simulator's replicas commit in no time, so it has no test. Not measured alone |

## What stands in the way

- **The machines' cores.** They were 80% busy. Of about 33 core-seconds on a machine, the cache took about 2 and the sync threads 8. Zeroing new
  pages was about 45% of the first and 40% of the second. Hashing and decryption were 8 to 9% of a sync thread, and the copies on loopback 2%.
  A cache that touched its memory at its start would save about 2% of the machine's time; that only moves the work, so it was not done.
- **One reference for each entry and replica.** 300 backlogs make 180,000, and 1,000 would make 2 million, about 500 MB from the host. Blocks that hold
  several entries with their headers would remove that, and cover parts under 4 KiB. They need boundaries on which all sessions agree.
- **A cache near 32 MB/s** is left late or never. A download of 188 MB then takes up to 6 s, which is over the 3 s that a faulty cache should cost. A higher
  threshold would be close to the 50 to 170 MB/s that healthy caches delivered on saturated machines.
- **Blobs** do not use caches, so clones of a large repository still get its files from the nodes.

## What it replaces

Nothing was deleted. Delegation to followers is the direct route, and the fallback. Site nodes are no longer the way to serve a storm, but they
also share blobs and give an office one outbound connection. Once blobs use caches, their deduplication of payloads on links can go.

## Wrong guesses

- The cache first sent its greeting without waiting for the client's. A client that read it first never sent its own, waited 1 s, and went direct. Every
  answer was right, so only the cache's byte counts showed it.
- I expected a limit on each block's age to find slow caches. A window of several blocks hides one that is steadily slow.

## Review of the changed tests

A model that did not write the caches reviewed these changes.

| Change | Verdict |
| --- | --- |
| Two process tests repeated an attempt for up to 120 s, until the bytes took the expected path | Weaker than before: a path that is usually wrong passed, and the number of attempts depended on the load. They now get five attempts, and print each miss. Downloads are checked in every attempt, and the simulator's `nodes_send_about_one_copy` checks the path without retries. |
| Those retries were then removed | The one failure, at a load of 150, was never reproduced: 30 runs of both tests at that load, 12 of them confined to one core, took the expected path at once. The likely cause is a change of host, which forgets the caches' blocks. So the two tests run on one node, with the same bounds, and a third checks relayed TLS sessions with one cache, which needs no such knowledge. A cache that stalls for 0.6 s would still fail them. |
| The slow-host test allows five copies | Accepted. The bound of three was never committed. The run is deterministic and sends 3.7 copies; a copy for each cache would be ten. |
| The seeds test no longer counts `failed_cache_peers` | Accepted, because 3 hits in 300 seeds can vanish with any change of timing. But no simulated test then required that a faulty peer is detected, so the faulty storms now assert that. |
| Type annotations in `disk_space.rs` | The assertions are unchanged. |
