# Where the lines of `cdg-worktree` are

The design of holds expected the crate to shrink to 35,000 lines. It had 43,600 after that change, and has
47,400 with submodules, large files, leases and later fixes. Of these, 1,500 are unit tests and 7,300 are
comments or blank.

| Directory | Lines | Purpose |
| --- | --- | --- |
| `record`, without `holds` | 10,300 | Turns the spool into deltas, and writes checkouts |
| `capture` | 6,600 | Scans the disk into the spool, and decides which files are private |
| Top-level files | 6,000 | Setup, layout, threads, renames, migration |
| `hooks`, `sessions`, `agents`, `automatic` | 6,800 | Agents' events, and what of them may be uploaded |
| `git`, `export` | 5,500 | Reads repositories, and writes commits |
| `origins`, `attribution`, `editor` | 3,500 | Who wrote a line |
| `disk`, `watch`, `locks` | 4,900 | File system access, the watcher, leases |
| `record/holds` | 1,800 | The gate that replaced the inference of stale saves |
| Others | 1,800 | Merges, admission, nested worktrees, blob collection |

## No dead code was found

- The compiler reports no unused item, and the crate has no `allow(dead_code)`.
- A count of identifiers in the workspace, without the crate's unit tests, finds no function, type, variant or
  public field that only its definition names. The exceptions are error variants that `?` constructs.
- A clone detector reports 21 pairs, mostly boilerplate. None is worth a shared function.

This does not show that every branch is reachable. No coverage was measured.

## Why the estimate was missed

The design counted on deleting 4,700 lines, halving 4,300 and adding 1,800, a net saving of 5,000. The six
files that were to be halved have 2,300 lines. Two files of its list remain: `record/location.rs` recognizes
disk snapshots, and `capture/removed_files.rs` finds private files that existed between two scans. The design
did not count the migration (1,000 lines), or the fixes that were made beside it.

## What could go

- The migration from format 1, when that format is no longer supported.
- Nothing else without dropping a behavior. `hooks`, `agents` and `export` are candidates for crates of their
  own, which would move lines and remove none.
