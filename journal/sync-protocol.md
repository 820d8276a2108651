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

**The client orders blobs before deltas.** A check by the thread's host would put a request to another shard on the
acknowledgement path, and hashing threads by project would put a whole monorepo on one shard. Neither was built.

| Measure | Result |
| --- | --- |
| Handshake with 1 and with 3,000 actors | 160 B sent without the token, 27 B received |
| One live keystroke, uploaded | 12 B |
| Storm upload bytes over encoded size | 1.019; the same with a shared prefix of 50,000 deltas |

## Wrong guesses and bugs

| Guess | What showed it | Fix |
| --- | --- | --- |
| A 1.5 s timeout gives a 1.5 s failover from a paused host | 3,030 to 3,053 ms in 5 runs: the other nodes still redirected to the paused one, which cost a second timeout | Avoid a silent node for 2 s: 1,885 to 2,006 ms |
| Equal versions and redactions give equal state hashes | The simulator: a replica in mid-download holds erased text before it has the redaction | The host compares only reports that count all its redactions |
| A missing dependency is always the client's fault | The simulator: a deposed host lacked a delta that the client had from a follower | Refuse only after a quorum read |
| Erasing a redacted entry's key erases its text | Reading the storage contract: the small entries that it was repacked from stay in old segments | The redaction also deletes their key range |
| An idle session has no timers | The random protocol test: a session that lingered after a refused upload spun at its retry deadline | The harness fails a deadline that does not advance |
