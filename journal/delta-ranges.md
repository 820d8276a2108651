# A log of delta ranges, read and rewritten by jobs

## Problem

Three measured faults had one cause: the host treated each stored run as an immutable unit, and worked on it in the Raft thread.

- Keystrokes that were saved one by one took 3.5 times the bytes and 7 times the CPU of the same keystrokes saved in batches.
  Cursors, the chain hash and duplicate checks counted runs, so nothing could join them.
- One word in 420 messages of 500 kB made a redaction's batch exceed the limit of a Raft entry. The host aborted, the client
  retried, and the next host aborted.
- A 9 MB message was one frame and one Raft entry, and restarted from zero after every outage.

## Decisions

**A cursor hashes the set of delta IDs.** A sum that telescopes over adjacent ranges is the only form that we found which both sides
can compute from any division into runs. It no longer covers headers or order. Content is checked by digests, and two logs with the
same prefix set are interchangeable for a replica.

**Redactions are a stream, and entries do not carry them.** The options were compared by reasoning:

| Option | Outcome |
| --- | --- |
| Keep a copy of each redaction in the entries that it names | Rejected: an entry grows with the number of redactions, and a size refusal would block that client for ever. |
| Store the IDs of the applied redactions in each entry | Rejected: still unbounded, and a follower has no index to find them by. |
| Send all the log's redactions first, by their log offsets | Chosen. An entry needs no label, because applying a range twice changes nothing. A replica can acknowledge an early redaction, since it comes with its cursor, so it no longer uploads it back. |

The price is that a new replica receives each redaction twice, and that redactions get entries of their own.

**Jobs are closures over a shard snapshot.** Asynchronous single reads would have turned every multi-step lookup into a state
machine. A lock around the live store would have let a job see half of a join. With a persistent memtable a snapshot is a few
reference counts. A continuation checks one version number for what changed while its job ran.

**One rewrite at a time for each thread.** A join used to be discarded when a redaction overlapped it. Now a redaction stays pending
until a step that started after its commit has covered it, so no rewrite needs to be undone.

**Pieces are stored where they stay.** Staging a large upload and copying it into its entry would write it to Raft twice. The entry names
the pieces instead. They are keyed by a number that the host assigns, not by the client's hash, so a later upload cannot overwrite them.

**Transcripts are pushed by log offset, and repaired by delta range.** Pulling each transcript would have needed a second balancer,
because the host assigns downloads to nodes, and only the host has an index of deltas. As a second position in the log, transcripts use
the same delegation. The request by deltas is needed anyway for a message that is read early.

**The migration is a rewrite, on first use.** A pass at start-up would have had to produce equal bytes on replicas that had applied
different prefixes of their logs, and would have read 4.4 million dormant threads before serving one.

**A large entry stores its summary.** In a profile of a storm, a fifth of a replica's sync thread decoded headers only to learn
a chunk's ranges and dependencies. The host knows both from validating the chunk.

**A redaction by text leaves a fingerprint.** A copy that an offline replica uploads later has no range that the redaction could
have named. The host compares uploads with a hash of the text instead.

## Wrong guesses

| Guess | What showed it | Fix |
| --- | --- | --- |
| Only queued uploads need to count against the node's memory | The overload test: 20 sessions each had one upload inside a validation job | A step counts until it ends |
| A job's snapshot and the redactions that it was given agree | Reading the code: a rewrite can commit between the two, and an equal duplicate then looks different | Compare again if a redaction committed meanwhile |
| Tests may redact any range of a keystroke | The random test: a range past the end of its delta reaches the next one once they are joined | A range must lie within its delta, as the writers already ensure |
| Round-robin turns give a storm's sessions equal shares | On separate machines, downloads took 26.8 s at p50 and 36.3 s at p99 | The session that is furthest behind goes first |
| The bulk pacer leaves replication enough of the link | In that storm, acknowledgements took 4.3 s at p99 | Large downloads nearly stop during a backlog of uploads |
| The admission window needs no change for pieces | 181 MB in 4.3 s is its minimum rate: the answer to a piece did not release it | It does, and the window is 4 MiB |
| A stored chunk of 32 KiB compresses well enough | Each replica sent 675 kB for a backlog of 605 kB | A backlog is encoded again as a whole |
| An offset names an entry until it is sent | 4 of 20,000 simulator seeds: a rewrite divided a requested entry, and only its last part was sent | A request keeps ranges of offsets |
