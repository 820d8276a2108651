# Delivering a redaction before its placeholders

## Problem

Text is erased in place, but a redaction was an ordinary delta at the head of its branch. It therefore followed its target
and the whole backlog between them. A cut upload left placeholders on the host without the redaction ([audit](audit.md),
finding 10), and a cut download did the same on a replica. Two replicas with equal deltas then differed. Nobody could tell
a placeholder from a typed `*`, so the duplicate check had to accept `*` for any character.

## Options

They were compared by reasoning, and only the last was built.

| Option | Outcome |
| --- | --- |
| Upload the original text, then redact it | Rejected: it keeps the secret on disk and publishes it. |
| Commit everything from the target to the redaction in one batch | Rejected: the host's memory would follow the backlog. |
| Stage that range on the host's disk, and publish it with the redaction | Rejected: it needs a second log for each uploader, with expiry, and leaves the download gap. |
| One redaction for each target, directly after it | Rejected: a secret typed in 40 saves would need 40 actors. |
| A redaction depends on no delta, and is sent first | Chosen. |

The decoder refuses a redaction with any dependency, so "first" is always possible. The client uploads redactions before
its backlog, which also erases a leaked secret sooner. The host keeps one index record for each actor whose named runs
have not arrived. Each log entry carries copies of the redactions that name it, and one redaction has at most 256 ranges,
which bounds those copies.

The price: a redaction has no cause message and no branch of its own, and it is an extra tip of `main` until the next write.

Blobs already had a record that commits first, the project's marker, and every replica applies that at its next sync. Their
gap was different: a delta could commit before the marker of a blob that was redacted before its upload.
[Receipts](sync-protocol.md) close it.

## Checks

| Planted bug | Simulator seeds that failed, of 200 |
| --- | --- |
| Upload redactions in save order | 50: `erasure` 35, a refused duplicate 15 |
| Ignore the redactions of a downloaded entry | 8: `erasure` |

The simulated store now returns about 256 bytes for each upload, and redactions prefer recent messages. Before that, a
simulated backlog fitted in one upload window.

## Wrong guess

The first design changed only the upload. But a replica whose download is cut holds placeholders too. After a restore from
an older backup it uploads them, with no redaction to send first, and an exact duplicate check would then refuse the
replica that has the original. So both directions had to change together.
