# Writing remote changes to a directory in use

## Problem

An editor can save at any moment, and file systems have no compare-and-swap. There are two ways to lose an edit: overwriting a save
that is not recorded, and diffing a stale file against the branch's head, which records the remote edit as reverted.

## Options

These were compared by reasoning; only the last two were built.

| Option | Result |
| --- | --- |
| Check the file, then rename over it | Loses a save between the two steps |
| Exchange atomically, check the displaced file, and exchange back if it changed | Loses the later writes of a process that has the file open |
| The same, and refuse while Linux reports a writer (a read lease fails) | Loses a write whose `open` call is in progress during the exchange, and a second save during an undo |
| The same, and keep every displaced file for 10 s; record any write to it as a concurrent edit | Chosen |

A file that cannot be written keeps its own base version. Its next change takes that version as parents and is therefore concurrent with
the remote edit, so the engine merges the two, and no three-way text merge is needed.

The undo stays although displaced files are now recorded. Without it, an editor's second save from the same buffer would be diffed
against the remote version, which repeats the first save's insertions.

## Without an atomic exchange

NFS has no rename flags. The first fallback linked the old file to a second name and renamed the new one over it, so a save by rename
between those two calls was overwritten. Creating a file overwrote a racing one in the same way.

| Option | Result |
| --- | --- |
| Compare inode numbers before the rename | Not built: it only shortens the interval |
| Write the new content into the old inode | Not built: a crash leaves a truncated file, which is recorded as an edit |
| Rename the file away, then `link` the new one to the free name | Chosen. The rename takes whichever file is there, and `link` never replaces one. |

The cost is that the name is absent between two requests, as during `git checkout`. A crash there leaves a spare name, by which recovery
rolls back, and a scan knows not to record a removal. Unit tests put a save and a crash between all steps.

The command tests were also run with this path forced on a local disk; no NFS server was used. In 2 of 30 runs, the kill test got a remote
line twice: the process died after the last `link`, the new file was edited and saved by rename, and recovery took the spare name for an
exchange that never happened. That state cannot be told from a save while the name was absent. Recovery now counts both as applied, which
is what an atomic exchange followed by that save gives. All 150 further runs passed.

## Recovery

The first design saved only the target version, and recognized a file after a crash by its being equal to the target. A file that was
written and then edited was not recognized, and got the remote insertions twice. Comparing inode numbers would fail for a save by
rename, and choosing the closer version is a guess.

The file at the temporary name gives an exact answer, because no user touches it: it has the new content before the exchange, and the
old content after it. A journal lists the temporary names and both digests, and is durable before the first exchange.

## Cost

Files are made durable before they are renamed into position, since a file truncated by a power loss would be recorded as an edit. Up
to 1,000 files use one `fsync` each, and more use `syncfs`. On an idle 32-core VM, `cdg fork` writes 20,000 files of 5 KB in
0.9 to 1.1 s, and 100,000 in 4.3 to 5.0 s.
