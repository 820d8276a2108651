# Cursors, negotiation and failure detection

## Problem

A thread has 3,000 actors, so a version vector is about 30 KB. A reconnect must take one round trip and under 256 bytes,
survive a restored backup, and not upload a prefix that 300 copies of a store share 300 times.

## Decisions

**A cursor counts runs, not entries.** The host merges the small entries of live edits, and redaction rewrites entries. A
hash chain over entries or bytes would invalidate every cursor each time. The chain is a polynomial in run header digests:
connection tasks compute an upload's part, and the node's thread appends it with one multiplication.

**A store keeps two cursors.** With only the download cursor, a replica whose upload was acknowledged beyond that cursor
would still match a restored, shorter log, and would never upload the lost deltas again.

**Offers name unacknowledged actors, not graph ancestors.** Each replica holds a prefix of each actor, so the answer is
exact and the protocol needs no graph. The first offer samples 10 actors. The price is a second round trip, of about 10
bytes for each unacknowledged actor, when the host has some of the sample.

**Leases on offered actors.** Negotiation alone does not help simultaneous offers: all are answered before the first upload
commits. Leases are granted all or nothing, so two offers cannot wait for each other.

**Every session offers first.** Uploading in the first flight would save a round trip, but two of three connections start
at a node that only redirects. The connection stays open for 5 s instead, so repeated syncs take one round trip.

**The host verifies blob receipts.** At first only the client ordered blobs before deltas. Even a correct client could break
the promise: it skipped a blob that it had erased, and the cluster might have no marker for that blob. A request from the
thread's host to the blobs' shard would put a second leader on the acknowledgement path. Hashing threads by project would put
a whole monorepo on one shard. Neither was built. A receipt costs one more round trip after new blobs are stored, and nothing
for an upload without blobs. A restore changes the cluster secret, so no receipt outlives its blob.

**An inventory acknowledges nothing.** It used to, so a store that had reused IDs, as after a virtual machine is cloned with
a running writer, was told that its different text was acknowledged. A `*` also matched any character of a duplicate.

| Option, compared by reasoning | Outcome |
| --- | --- |
| Always upload known runs | Rejected: 300 copies would upload their shared prefix 300 times. |
| Keep a running hash for each actor | Rejected: every upload pays for it, the two sides need it at different lengths, and a hash of the original text would let a reader guess a redacted secret. |
| Compare when the runs are downloaded | Rejected: the store would first upload later runs on top of the different ones. |
| Send a digest in place of the upload | Chosen. Only a skipped upload pays. It is pipelined like an upload, so a mismatch drops what follows. The host remembers 64 matches for each thread, so it hashes a shared prefix once. |

| Measure | Result |
| --- | --- |
| Handshake with 1 and with 3,000 actors | 160 B sent without the token, 27 B received |
| One live keystroke, uploaded | 12 B |
| Storm upload bytes over encoded size | 1.019; the same with a shared prefix of 50,000 deltas |

## Wrong guesses and bugs

| Guess | What showed it | Fix |
| --- | --- | --- |
| A 1.5 s timeout gives a 1.5 s failover from a paused host | 3,030 to 3,053 ms in 5 runs: the other nodes still redirected to the paused one, which cost a second timeout | Avoid a silent node for 2 s: 1,885 to 2,006 ms |
| Equal versions and redactions give equal state hashes | The simulator: a replica in mid-download holds erased text before it has the redaction | At first, the host compared only reports that counted all its redactions. Now [the redaction arrives first](redaction-order.md) |
| A missing dependency is always the client's fault | The simulator: a deposed host lacked a delta that the client had from a follower | Refuse only after a quorum read |
| Erasing a redacted entry's key erases its text | Reading the storage contract: the small entries that it was repacked from stay in old segments | The redaction also deletes their key range |
| An idle session has no timers | The random protocol test: a session that lingered after a refused upload spun at its retry deadline | The harness fails a deadline that does not advance |
