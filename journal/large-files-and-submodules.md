# Recording large files, submodules and unscanned commits

## Problem

Three kinds of edits reached no thread: those in files over 64 MiB, those in submodules, and those that were committed and then replaced between two scans.

## Large files

| Option | Result |
| --- | --- |
| A pointer to a list of 64 MiB blobs | Not built. It needs a new delta format, and every reader of a blob, redaction included, would have to follow it. |
| A streaming reader and writer in place of `Bytes` | Not built. Content passes through the scan, spool, gate, store, sync and checkout as one value. |
| Map the user's file | Rejected: a concurrent write changes the hashed bytes, and a truncation kills the process with `SIGBUS`. The store's data files are zeroed in place by an erasure, so the same holds there. |
| **Raise the limit, and keep content over 64 MiB in a mapped temporary file** | Built, as `cdg-buffer`. Nodes already stored and verified blobs in 64 KiB pieces. |

The limit is 1 GiB. A piece's index has 15 bits in a node's keys, so 2 GiB is the most that needs no migration. Each stage copies the content once more,
so time and temporary disk space are a small multiple of the size. `large_files.rs` records, syncs, clones and changes a file of 400 MiB
with a data segment of 384 MiB. A blob with redacted ranges is still copied to the heap, and a node's scan for a secret reads one whole blob at a time.

Release 0.3.1 cannot decode a piece index above 1,024, so such a blob needs cluster version 4.

## Submodules

| Option | Result |
| --- | --- |
| A thread for each submodule | Not built. One tool call would have edits in two threads, and forks and merges would have to span them. |
| Record a file only at its first edit | Not built. Its whole text would get that edit's author, two directories would create it concurrently, and a fork could not build. |
| **Import its files as ordinary files, and send each question about a path to the repository that has it** | Built. The format, the gate and merges are unchanged. |

Labels run once for each repository. A submodule is what git's *index* says, because `.gitmodules` on disk is a file that a teammate can change, and
could otherwise name a private nested repository. One that is not checked out has no index entries, as in a sparse checkout; without that, `git submodule deinit`
or a new worktree would remove its files everywhere. A wrong guess: the first checkout of a fork wrote a submodule's encrypted files unconverted, because git cannot run in a directory that does not exist yet.

Another wrong guess: that the current index is enough. Git leaves a submodule's files in place at a commit that lacks it, or lacks its `ignore` setting, and they were then
recorded without its rules. Both facts are now retained in `cdg-submodules.json` in the common git directory.

| Option | Result |
| --- | --- |
| Keep recording a former submodule under its own rules | Built only for forks, whose files do not move with the checkout's index. In a checkout, `git rm --cached` may be meant to make it private, and another repository may take its path. |
| Retain the facts in each directory's database | Not built. A fork or worktree that is created at the older commit would lack them. |
| **List a former submodule, and treat it like one that is not checked out** | Built. A value in `.gitmodules` cannot reset `ignore`, because it may be that of an older commit. |

## Unscanned commits

Recording a commit's file on the directory's own branch would be wrong after `git add -p`: the disk never had that content, so recorded text would be deleted and inserted
again under another author. A side branch is right in both cases, and stashes had one already. If `HEAD` moved first, the branch starts with the parent's files as a change by git.
