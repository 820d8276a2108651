# Redaction at any size

## Problem

`cdg redact --text` searched every thread before it ended, at 2.3 to 4.8 µs for each delta and 6 ms for each thread. That extrapolates to 12 to 24 core-days for a
year's project, during which the unsearched threads served the secret. The nodes also listed all threads in memory before the fingerprint was set, and a fingerprint
could expire before its scan had ended.

## What waits for the scan

The options were compared on paper.

| Option | Outcome |
| --- | --- |
| Mask the text in each download | A download would decode every chunk, and would miss a copy that several edits assemble. |
| Refuse every session of an unsearched thread | One redaction would stop all live threads of the project until their turn. |
| The same after 45 s of grace | It only delays that outage, and a new leader does not know when the grace began. |
| **Withhold only the entries from before the fingerprint** | Built. The host has checked later ones. A replica that is up to date never waits, and any other keeps uploading. |

A thread whose scan fails stays withheld. Serving it after some failures would make the promise depend on the thread's size and on free disk space.

| How a thread is known to be searched | Outcome |
| --- | --- |
| The existing digest of the fingerprints | It also changes when one is removed or expires, which would withhold every thread again. |
| The time of the newest fingerprint | It needs the clocks of successive leaders to agree. |
| A counter | Two concurrent fingerprints would take the same number, and a scan between them would seem to cover both. |
| **A generation: a keyed hash that each new fingerprint replaces** | Built. It adds two keys to each project and shard, and one to each thread. Release 0.3.1 ignores them. |

Blobs are shared, and are read by their IDs, so a thread's state cannot protect them. The owner of a blob searches each piece that it serves while its sweep is unfinished.
It does not erase the match, because the scan of a thread must still find the text there to give that thread its redaction. For the same reason the sweep only waits for
such a blob, and the command erases those that no thread names.

## A fingerprint in only some shards

The command writes the fingerprint to each shard separately. If it fails in between, the shard of a blob withholds that blob, while the shard of its thread
starts no scan. The options were compared on paper.

| Option | Outcome |
| --- | --- |
| A record of the unfinished change in shard 0 | It is a new record, and needs the text, which is never stored. |
| The sweep erases the blob after a timeout | A later scan no longer finds the text, and a replacement that reuses its characters would change. |
| Copy the stored fingerprint to the other shards | It bypasses the host, which starts the sweep and drops its cached fingerprints. |
| **The waiting sweep recovers the text from the blob, and repeats the command's requests** | Built. It works with release 0.4 in the cluster, where the author is `node`. |

The node reads the text's state in every shard twice, 3 s apart, and writes only if both readings agree and each revision still holds. The state with the highest
revision wins, so an interrupted `--allow` is completed too. Shards that disagree while no blob waits stay as they are: their command has reported its failure.
A blob that no thread names still waits for the command.

## What failed

- The first version closed a waiting session with its reason, and the client forgot that reason when the next session opened. A timeout then named no cause. The client now keeps it.
- A shard answered a fingerprint while uploads that it had proposed unchecked were still uncommitted, so the command's last search could miss them. `upload_during_redaction_keeps_secret
  thread_only` had failed once under load, before this work; this cause was found by reading, and not reproduced. The answer now follows an empty write.
- The scenario `redaction_report_omits_thread` downloaded the secret to see that the search had not ended, which is now impossible. It watches a live replica instead.

An independent test on real processes, by a model, found two bugs:

- A blob was withheld if the search of fingerprints matched, but erased only if it had an encoding of the text. That search ignores zero bytes, so a binary file with some inside
  the text was withheld, and its sweep unfinished, for good. Invariant: a blob waits only for an erasure that would change it.
- With two of three nodes on release 0.3.1, the command said that the text was no longer served, and 6 of 12 clones received it. It now says so only at cluster version 4, and otherwise waits.
  A fingerprint that 0.3.1 has set has no sweep, so its renewal starts one, unless the project has had a sweep in that shard.

With the scan workers paused, no text came through a clone, a files-first fetch, a site node, a cache or a search, and an open viewer stopped after about 3 s. Eight redactions, each followed
by a killed node, leaked to none of 436 clones and failed none of 861 syncs. A full disk and a restore during the sweep withheld nothing for good. With `viewer_memory_mib = 1` every
outdated replica of the project waited until the limit was raised or `--allow` was given.

## Measurements

Three nodes with 256 shards on tmpfs, in the dev profile, on 32 cores at a load of 100 to 150. `cdg-bench fleet --mode dormant` made the threads, and 20 more had the secret.
One run for each size, with `--no-wait`.

| | 5,000 threads | 50,000 threads |
| --- | --- | --- |
| The command returns, and the text is no longer served | 0.12 s | 0.21 s |
| Clones of 10 threads with the secret, directly afterwards: copies served | 0 | 0 |
| Their time: median, maximum; median before the command | 0.15, 0.21 s; 0.03 s | 0.13, 0.17 s; 0.03 s |
| `cdg_pending_erasures` is 0 on all nodes | 35 s | 256 s |
| CPU time until then: nodes; scan workers | 19 s; 11 s | 137 s; 94 s |
| Largest heap of a node: before; peak | 38; 116 MiB | 128; 199 MiB |

## What remains

- The sweep uses one worker on each node, and downloads each thread like a client. Its time follows the size of the project.
- If an imported file has the text, the command first searches the project for replacements that reuse its characters. That now ends after 20 s, and the command then exits with 1.
- Without `--no-wait`, the command keeps the name of each searched thread, about 300 B.
- The parts of a text of over 192 KiB get their fingerprints one search after the other, unless `--no-wait` is given.
- Blobs in format 1 are served unsearched until their migration.
- A blob is rewritten and hashed once for each 256 occurrences. With 20,000 in 0.8 MB the sweep took 9 s, and with 100,000 in 4 MB 53 s, while other threads synced within 30 ms.
  With 300,000 in 5 MB it had not ended after 90 s. Its thread is withheld meanwhile.
- The fault harness has no check for the first stage.
