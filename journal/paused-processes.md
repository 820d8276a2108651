# A paused process must fail no other command

## Problem

A watcher, hook or command can be stopped, by Ctrl-Z, a debugger or a container's freezer, while it holds the record, scan, setup or claim lock, or a SQLite
lock of the capture or origin database. Other commands then waited or failed. The store has no such problem, because its log needs no lock.

## Options

| Option | Result |
| --- | --- |
| Let the holder run by `SIGCONT` until it has released the lock, and stop it again | Built first, and removed. It worked only on Linux, for one user, and not beside a debugger or a freezer. It ran a process that its user had stopped. Finding the holder read `/proc/locks`, which blocks every file lock of the machine: at a load of 140, a `cdg sync` that normally takes milliseconds spent seconds there. |
| No record lock: only a compare-and-swap of the recorder's state | Not built. It covers one of six locks. The recorder also writes the file index and the files, and two running recorders would keep failing each other. |
| Keep the file index and the spool in a log without locks, as the store does | Not built. Each hook would load the whole index, or the log would need its own on-disk tables. |
| Block the stop signal, or kill the holder | `SIGSTOP` cannot be blocked, and the user means to resume the process. |
| **Leases with fences** | Built |

## Design

Every step was already safe against a crash. Revoking a lease is a crash of its holder, if nothing that it writes later takes effect. So nobody needs to know
*whether* a holder is paused: a wrong guess only repeats work.

- **Store.** Each commit of a recorder compares the lease's generation, which the next holder replaces before it reads the state.
- **SQLite.** Its locks cannot be revoked, so the next writer copies the files and switches a pointer. Replacing the files under their old names would be wrong: SQLite opens and deletes
  its log by name, so a resumed process could attach or delete the new one. A process that is paused while it *switches* is fenced by the removal of its staged pointer.
- **Files.** A checkout installs a file by renaming its staged copy, and recovery moves or removes that copy first. An earlier version of this note held that such a rename cannot be fenced, which was wrong.
  A removal has no staged copy, so its holder checks again afterwards and undoes it.

A released lease has no heartbeat. Otherwise a waiter would take the old time of the last holder for that of one which has just locked the file.

## Deleting and replacing a store

Pruning and the collection of blobs rename a whole store, under an exclusive lock that [every open waited for](bugs/paused_prune_blocks_commands.md).

| Option | Result |
| --- | --- |
| A generation in each store's path | Not built. Programs open stores by path, and each thread's store names its blob store. |
| Test for users with `F_OFD_GETLK`, and never lock exclusively | Not built. Earlier releases use `flock`, and each open would have to look for a pending rename. |
| Resolve the rename's path through a removable directory | Not built. The kernel resolves a path before it locks the parents, so the removal could still come too late. |
| **A second lock for opens, and a rename that needs a pending directory** | Built. An open that finds no exclusive lock costs two more `stat` calls. |

Those two calls also fix an older race: an open that had waited for a replaced blob store kept the lock of the deleted directory, and so was not seen by the next collection.

## Limits

- A small state file, such as a directory's current thread, is checked only just before its rename. A holder that is paused between those two system calls still makes that one write. The same holds for a checkout's rename if the state is on another file system than the files.
- A `cdg merge` that is revoked between its two commits does not print its conflicts in full. `cdg conflicts` has them.
- A program of an earlier release sends no heartbeat and has no fence, so it must not keep running after an upgrade.
- On a disk that has no space for a directory, an open waits for a process that is paused while it deletes that thread.

## Measured

`paused_process_fails_no_command` stops a watcher, hook, `sync`, `merge` or `init` at random points at which it holds a lock, 12 times for each of six
cases. It requires that all commands succeed, that the stopped process does not run meanwhile and succeeds afterwards, and that every line arrives once.
