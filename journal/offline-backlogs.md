# Encoding the backlog while offline

**Problem.** A store joins its chunks only when that doubles them, so a backlog is several chunks of falling sizes. Its upload decoded and encoded all of them
before the first byte left: 100 ms of CPU and 29 MB of new pages here, and about 2.5 times as long on the storm's machines.

| Option | Outcome |
| --- | --- |
| Send the stored chunks | Not built. By the table in [format-2-chunks.md](format-2-chunks.md), chunks of about 1 MiB cost every replica 9 MB more |
| Keep the backlog as one chunk at each seal | Not built. It is quadratic, and on the path of a save |
| **Encode it when the process is idle and disconnected** | Chosen. Nobody waits, so it can use zstd level 19 |

It runs after 2 s without a change, and again when the backlog has grown by a quarter, so the total work is five times that of the last encoding. The uploader sends a
chunk unchanged if it has three quarters of the read. It does not run after an interrupted upload, because the host keeps pieces only for the same bytes.

**A replica that connects as soon as its last save ends gains nothing,** so the storm has `--idle-s`, which defaults to 0.

One run each of four replicas on a loaded machine:

| | Before | `--idle-s 12` |
| --- | --- | --- |
| Bytes sent by the four | 2,309,066 | 2,195,162, which includes the [48-bit ID tables](external-id-tables.md), since removed |
| Acknowledged, ms, median | 450 | 184 |
| zstd compression on the sync thread, ms | 105 | 0 |

Level 19 took 2.1 s of CPU for a backlog on that machine, at a low priority. A connection does not stop it.

## Large backlogs

In the unequal storm, the replica with 2.4M deltas was acknowledged after 9.4 s, because its one core encoded them all again. Its stored chunks were between half and all of
the target size. I had guessed that a threshold of 2 MiB would cover them. Now every read of over 4 MiB sends its stored chunks.

Two replicas of 1M deltas each, one run on a loaded machine, 9555b9f6 against a01b341d: acknowledged after 2.7 and 4.2 s before, and 0.42 and 0.70 s after, with 20.5 and 20.4 MB sent.
The latter includes the 48-bit ID tables, so the unchanged chunks cost about 1%.

The replacement is two edits of one commit. Release 0.3.1 indexes the chunks again only after an edit that changes their number, and two chunks can become two others.

## Faults

A model that did not write the encoding added it to the store's simulation (`simulation/backlogs.rs`), and found three bugs, none of them in a release:

| Bug | Cause | Invariant |
| --- | --- | --- |
| Redacted text became readable again, for good | A seal dropped the replacement of a group of chunks when one of them had changed, and still marked every redaction as applied. Before, only pending chunks changed, and those are never in a group | A seal that cannot replace a whole group commits nothing |
| A finished erasure left redacted text in a data file, until the next seal | The encoding left the file unused after the erasure had removed the unused files, and before it listed the gaps of the others | An erasure zeroes or removes each file that was in use at its start |
| The encoding failed as `corrupt` once a minute | It divided a partly acknowledged run that is indivisible | Such a run stays whole |
