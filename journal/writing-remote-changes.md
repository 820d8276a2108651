# Writing remote changes to a directory in use

## Problem

An editor can save at any moment, and file systems have no compare-and-swap. There are two ways to lose an edit: overwriting a save
that is not recorded, and diffing a stale file against the branch's head, which records the remote edit as reverted.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
| --- | --- |
| Check the file, then rename over it | Loses a save between the two steps |
| Exchange atomically, check the displaced file, and exchange back if it changed | Loses the later writes of a process that has the file open |
| The same, and refuse while Linux reports a writer (a read lease fails) | Chosen. What remains is an `open` call in progress during the exchange, or a second save during an undo. |

A file that cannot be written keeps its own base version. Its next change takes that version as parents and is therefore concurrent with
the remote edit, so the engine merges the two, and no three-way text merge is needed.

The target version is saved before the first write. After a crash, a scanned file that equals the target is recognized and not recorded
again. A file that is both written by the interrupted checkout and edited before the next scan is not recognized, and gets the remote
insertions twice.

## Cost

Files are made durable before they are renamed into position, since a file truncated by a power loss would be recorded as an edit. Up
to 1,000 files use one `fsync` each, and more use `syncfs`. On an idle 32-core VM, `cdg fork` writes 20,000 files of 5 KB in
0.9 to 1.1 s, and 100,000 in 4.3 to 5.0 s.
