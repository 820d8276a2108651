# Blobs in pieces, spread over shards

## Problem

One shard held all blobs of a project, whole. Every sync asked that shard for erasures, so it was a single point of failure for
a company with one repository. A 14 MB file on a 1 Mbit/s uplink started again after each timeout, and 40 replicas that joined a
thread with a 50 MiB file aborted a node with a 1 GiB limit. A clone of 8,000 files sent one request at a time.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Verifying a blob that arrives in pieces | Reassemble and hash it, which holds 64 MiB; trust the uploader; make pieces BLAKE3 subtrees | Subtrees. Completion merges at most 1,024 chaining values and reads no content. |
| Piece size | 16 KiB crosses a 64 kbit/s link in 2 s; 256 KiB needs fewer keys and compresses better | 64 KiB, by estimate. It takes 8 s on that link, which still fits between outages 12 s apart. |
| Who routes to shards | The client, with a connection to each leader; its node | The node. A client behind one address has no other route. |
| Where a project's redactions are listed | The project's shard; each blob's shard; every shard | Every shard, so that a sync reads only its own. A redaction then needs all shards, which is rare. |
| Proving a manifest part complete | Its leader asks the shards of all its files; the client presents the XOR of their receipts | Receipts. They need no I/O between nodes. |
| Download flow control | Credit; streamed responses; stateless reads with a size bound | Stateless reads. A node starts one only when the socket has drained the earlier ones, so the client can request everything at once. |
| Migration | At startup; online | Online, because the old and the new shard of a blob may be on different nodes. |

The alternatives were rejected on these arguments, and were not built.

## Results

The 14 MB upload resumes in a second process and finishes within 1.3 times the bytes and the time of raw TCP. The first sync and
a clone of 8,000 files each take at most 12 round trips. The 40 joiners leave every node under 768 MiB.

## What was wrong at first

- An entry that was fetched for its transcript could, after joining, also hold new deltas, and those were stored before their
  blobs. The simulator found it in 13 of 20,000 seeds.
- A blob that a forced recovery had lost was skipped for ever, even after another replica restored it. The store now counts such
  losses and asks again.
- A range redaction changes a blob's hash, so a copy that is uploaded after it cannot be verified. A writer of the project can
  therefore store other content under such an ID. It could already erase the blob.
