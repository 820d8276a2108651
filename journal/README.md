# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. A file describes its own time,
so a later one may replace its design. [bugs/](bugs) has one file for each bug, fixed or open.

## Engine

- [Ancestry: chain labels or interval sets](ancestry-index.md)
- [One bulk merge for any graph](bulk-layers.md)
- [Chunk codec and size](codec.md)
- [Queries whose cost follows their answer](command-costs.md)
- [Defining and finding conflicts](conflict-detection.md)
- [What a document keeps in memory](document-caches.md)
- [Chunks of format 2](format-2-chunks.md)
- [External ID tables: 64-bit hashes in the files part](external-id-tables.md)
- [Keystroke times in the files part](keystroke-times.md)
- [Conflicts by line, and the three-way check](line-conflicts.md)
- [The merge engine](merge-engine.md)
- [A merge's own writes](merge-writes.md)
- [Reviving characters](revival.md)
- [What a merge may conclude from its base](merge-doubts.md)
- [Postconditions of a merge](merge-postconditions.md)
- [A decision covers only what its user saw](merge-decisions.md)
- [The windows of the three-way check](merge-windows.md)
- [Offsets in UTF-8 and UTF-16](offset-units.md)
- [Reading forks without merging them](overlay.md)
- [The index under the memory budget](paged-index.md)
- [Text outside the pieces, and one memory budget](paged-text.md)
- [What reading all files costs a replica](replica-read-cost.md)
- [A storm replica's page faults and stalls](replica-page-faults.md)
- [The kernel time of replicas and caches](replica-kernel-time.md)
- [From the last files part to ready](storm-read.md)
- [Reading a snapshot without loading it](reading-snapshots.md)
- [The cost of each short run](short-runs.md)
- [When snapshots are written](snapshot-scheduling.md)
- [Snapshots: one weave for each file](snapshots.md)
- [Histories that took quadratic time](superlinear-cases.md)

## Local store

- [Local store: payloads, locking and fsync](local-store.md)
- [The local store as an append-only log](log-store.md)
- [Checking the migration from format 1](migration.md)
- [Opening a store without reading its history](opening-a-store.md)
- [Flipped bits in a client store](store-integrity.md)

## Sync and the storm

- [The full agent storm](agent-storm.md)
- [Blobs in pieces, spread over shards](blob-pieces.md)
- [Blocks by hash, through caches](caches.md)
- [A log of delta ranges, read and rewritten by jobs](delta-ranges.md)
- [Which versions replicas compare](divergence-detection.md)
- [Storm fan-out: who merges](fan-out.md)
- [Head views: merging once for many replicas](head-views.md)
- [Pacing and the fleet's tail](fleet-pacing.md)
- [Fleet traffic: CPU for each upload, failover and scale-out](fleet.md)
- [Any node as an entry point](forwarding.md)
- [The cost of a live upload](live-upload-cost.md)
- [Encoding the backlog while offline](offline-backlogs.md)
- [Recovery on slow disks](overload.md)
- [Probes instead of timeouts](probes.md)
- [Round trips and slow links](slow-links.md)
- [Acknowledgements in the storm](storm-acknowledgements.md)
- [One admission controller and one download scheduler](storm-admission.md)
- [What ready replicas do to the rest of a storm](ready-replicas.md)
- [Storm downloads: who sends, and how much at once](storm-downloads.md)
- [What a storm's merge costs one replica](storm-merge-cost.md)
- [What conflicts and layers cost after a `mixed` storm](storm-conflicts-and-layers.md)
- [Overlapping the storm's uploads and downloads](storm-overlap.md)
- [Storm pacing: other threads' latency](storm-pacing.md)
- [The storm through `cdg watch`](storm-watcher.md)
- [Where the storm's time goes](storm-time.md)
- [What the storm's uploads wait for](storm-upload-bound.md)
- [The upload phase of the `mixed` storm](storm-uploads.md)
- [Cursors, negotiation and failure detection](sync-protocol.md)

## Cluster

- [Tokens and peer authentication](access-control.md)
- [Generations of the administrator token](admin-tokens.md)
- [Syncing while another shard is unavailable](shard-outages.md)
- [Online backup without a snapshot](backup.md)
- [What a restore changes in its backup](restored-state.md)
- [The change feed](change-feed.md)
- [Object storage](object-storage.md)
- [Archiving and the last copy](archive-verification.md)
- [A node with 100,000 files](many-files.md)
- [Slow and dead nodes](degraded-nodes.md)
- [Election timing and the Raft library](elections.md)
- [Identity of processes, histories and clusters](identity.md)
- [Node memory during large uploads](node-memory.md)
- [Node storage: a log and a small log-structured store](node-storage.md)
- [The cluster version](cluster-version.md)
- [Placing replicas and leaders](placement.md)
- [Recovery from old and empty disks](recovery.md)
- [The deltas of a displaced log](displaced-shards.md)
- [Restart markers and witnesses](restart-markers-and-witnesses.md)
- [Text and restorers after a restore](restored-text.md)
- [Sockets and threads around one node thread](server-transport.md)
- [Shard transfer and log retention](shard-transfer.md)

## Working directories

- [Admission: which new files are recorded](admission.md)
- [Telling a moved ignored file from the source of a build's output](ignored-copies.md)
- [One commit imported by several checkouts](concurrent-imports.md)
- [Turning a saved file into splices](diffing-saved-files.md)
- [One edit that two directories record](duplicate-edits.md)
- [The merge base of `cdg export git`](export-merge-base.md)
- [Deciding which hunks to hold](gate.md)
- [Labelling git's changes by blob ID](git-labels.md)
- [Recording holds](holds.md)
- [Discards that git does not label, and what git has saved](discards.md)
- [What a hold protects, and for how long](hold-scope.md)
- [Changes that a program has yet to finish](unfinished-changes.md)
- [What a directory keeps when it enters or leaves a thread](thread-boundary.md)
- [Keeping git's changes in their own checkout](owners-and-guests.md)
- [A paused process must fail no other command](paused-processes.md)
- [State for a repository, and asking git what a file is](repository-state.md)
- [Where the branch of a git worktree starts](worktree-start-version.md)
- [Recording large files, submodules and unscanned commits](large-files-and-submodules.md)
- [Where the lines of `cdg-worktree` are](worktree-size.md)
- [Writing remote changes to a directory in use](writing-remote-changes.md)

## Causes, blame and search

- [What blame needs as evidence](blame-evidence.md)
- [Causes need proof, and inputs need a completed call](causes-and-proofs.md)
- [Causes from evidence](causes-from-evidence.md)
- [Recording keystrokes from an editor](editor-evidence.md)
- [Capturing edits from agent hooks](hook-capture.md)
- [Finding the origin of restored and moved text](origins.md)
- [The bounds of the search for origins](origin-search-bounds.md)
- [The project index](project-index.md)
- [Following a character through a thread's import](imported-lines.md)
- [The web viewer](web-viewer.md)

## Redaction

- [Erasing a shared blob](blob-erasure.md)
- [Quarantine instead of guessing which text is secret](quarantine.md)
- [Delivering a redaction before its placeholders](redaction-order.md)
- [Sandboxes: delegated tokens and launched commands](sandboxes.md)
- [More agents, and each message's model](agent-adapters.md)
- [Reverting a prompt, and resuming a thread](revert-and-resume.md)
- [Starting a cluster on empty volumes](empty-volumes.md)
- [Sign-on and the audit log](sign-on-and-audit.md)
- [Usage and retention](retention.md)
- [A rollout from the installed packages](installed-rollout.md)
- [Searching a project on the nodes](redaction-scan.md)
- [Redaction at any size](redaction-sweep.md)
- [Finding what to redact](redaction-search.md)
- [Blobs that cannot be verified](unverified-blobs.md)

## Tests and measurements

- [Checking the promises from outside](audit.md)
- [Checking the promises under storms](promise-check.md)
- [Baseline](baseline.md)
- [How the benchmarks get and check their answers](benchmark-method.md)
- [What the fixes after 0.3 cost](cost-of-fixes.md)
- [What the redesigns after 0.3.1 cost](cost-of-redesigns.md)
- [What the bug fixes after 0.4.0 cost](cost-of-bug-fixes.md)
- [The last comparison with 0.3.1, and the figures that it replaced](final-measurements.md)
- [Simulator: what it found, and whether its checks work](simulator.md)
- [Checking working directories against a ledger](workflow-ledger.md)
