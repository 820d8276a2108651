# State for a repository, and asking git what a file is

## Problem

Each directory kept its own threads in its own git directory. `git worktree remove` deleted saved deltas, a watcher uploaded only its
current thread, and every thread stored the whole commit again. Ignore rules and line endings were reimplemented, and filters not at all, so a
clean git-crypt checkout was uploaded in plaintext.

## Decisions

State moved to git's common directory, with one blob store and one watcher. A directory has only a pointer to it, with a relative and an
absolute path, so it can move alone or together with the repository.

Conversions are done by the user's `git`, with `update-index` and `checkout-index` on a temporary index and object directory. `gix-filter`
would avoid the processes, but would be a second implementation of what must equal git's, and `hash-object` alone does not see the index,
which lets git skip unchanged files. Ignore patterns are matched in process by `gix-ignore`, because retired rules stay in force, and git cannot
be asked about those.

The first version ran `git check-attr` in every hook that saw a change. It now runs only if an attributes file that applies mentions a conversion.

## Measurements

7,000 files (15 MB), no watcher, three alternating runs on a heavily loaded machine. Times are CPU, with child processes. The old program
is a release build and the new one an optimized debug build, and the new one also has the origin index and event files.

| | Before | After |
| --- | --- | --- |
| Disk for a further thread at a new commit | 16,200 kB | 139 kB (one run) |
| `cdg init` | 602 to 628 ms | 638 to 660 ms |
| Closing hook of an edit, median | 8.5 to 8.9 ms | 9.5 to 10.8 ms |
| Closing hook of a `git commit`, median | 38 to 40 ms | 76 to 87 ms |

The last row is the price of reading git's configuration, index, reflog and stashes after each change of its index.

Sharing the blobs alone left 580 kB for each thread. That was the file index of the thread that the directory had left: its rows were deleted,
but the database had not been checkpointed.

## Collecting shared blobs

A store skips a blob that the shared store has, and names it in a later commit, so deleting in place races with every open store. A trash
with a second phase would avoid a lock, but frees space only at the next collection. Instead each open store holds a shared lock of its
directory. The collector copies the used blobs without a lock, and exchanges the directories only if it gets all locks and no store has
changed. The cost is that a running watcher postpones the collection until its next start.
