# A paused process must fail no other command

## Problem

A watcher, hook or command can be stopped, by Ctrl-Z or `SIGSTOP`, while it holds the record, scan, setup or claim lock, or a SQLite
transaction of the capture or origin database. Other commands then failed after 1.5 s. The store has no such problem, because its log needs no lock.

## Options

| Option | Result |
| --- | --- |
| Remove the record lock, retry on a lost race, defer checkouts, and record straight from the disk while the database is locked | Not built. It covers one of six locks, and a merge or switch would succeed without writing its files. A recording that cannot update the file index is repeated by the holder when it resumes. |
| Take the lock over, and fence the holder by a new database file and an epoch in the store | Not built. The holder may be stopped between its check and a rename in the working tree, which nothing can fence. |
| Block the stop signal while a lock is held | `SIGSTOP` cannot be blocked. |
| Kill the holder, since every step is crash-safe | It would end a command that its user means to resume. |
| **Let the holder run until it has released the lock, and stop it again** | Built. It is priority inheritance: mutual exclusion stays, so no step needs a second recovery path, and every command gives its complete result. |

## Design

One thread of the waiting process lists the locks of stopped processes. When two checks, 400 ms apart, find a cdg process in the same stop with a lock of this
repository, the thread gives it slices of 20 ms until it has none. Its stopped children run too, because Ctrl-Z also stops the git that it waits for.

A thread does this instead of the code that waits, for two reasons. SQLite retries some locks of its log internally, without its busy
handler. And the holder of the awaited lock may be running, but itself wait for a stopped process.

Hooks resume nobody: they save their event and return. A watcher checks only while it waits.

The first version read `/proc/locks`, which takes the kernel's semaphore of all file locks for writing. On a busy machine many commands
ran for over 400 ms, so each read it and slowed the others further: with a third of the CPU idle, 75 threads waited for that semaphore.
A check now reads the state of each process, and the `fdinfo` files of the stopped ones and their ancestors.

## Cost and limits

A paused process makes a little progress that its user did not ask for: it finishes its step, and its other threads run meanwhile, so
deltas that are already saved may be uploaded. If the waiting process ends during a slice, a shell that it has started stops the holder. Another user's process, one
under a debugger or in a frozen container, and any process on macOS are not resumed.

## Measured

`paused_process_fails_no_command` stops a watcher, hook, `sync`, `merge` or `init` at random points at which it holds a lock, 12 times for each of six
cases. All commands succeeded, and every line arrived once.
