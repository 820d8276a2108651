# Keeping git's changes in their own checkout

## Problem

Every directory on a branch recorded what git wrote, and mirrored what the others recorded. A teammate's `git stash` deleted my
uncommitted work, and two pulls of one commit doubled its text. The repair of the second fault
([concurrent-imports.md](concurrent-imports.md)) had grown to 1,600 lines, parsed English messages, and still had three documented failures.

## Options

| Option | Outcome |
| --- | --- |
| Keep repairing concurrent imports | It cannot address the first fault at all. |
| Never record git's changes | The thread no longer describes the disk, so the next edit has no base. |
| One importer for each branch; every other directory forks before a git change reaches or leaves it | Chosen. The repair code is deleted. |

One rule covers the races as well: a git record, an import of another commit or a fork marker that carries this directory's branch name,
and that the directory neither wrote nor accepted by joining, makes it leave. So two directories that both believe that they own a
branch (two offline `init`s that reach the host together, migrated checkouts, a restored virtual machine) still cannot damage each other.

A guest first left by writing a fork marker at once. That gave a read-only guest a delta that it could never upload, and the owner one
unmerged branch for each passive guest. Now the guest only stops at a version, and the branch is created at its next change. The same
deferral makes `git switch` there and back free.

A name collision cannot be undone after the upload, so a new thread first syncs an empty store under its name. That costs one more
connection, once.

## Telling git's writes from edits

Git has hooks for only some commands, and none for `stash`, `reset` or `clean`, so the scan uses evidence: git replaces a file instead of
writing into it, modifies its own directory afterwards, and writes only content that it already had.

- "The object database has this blob" was the first idea. It would make every `cp`, `git mv` and empty file git's, so the blob must
  have been at that path.
- Exact content alone was not enough. The seeded workflow test failed on 2 of its first 40 seeds, both with `git stash` and then an edit
  of the same file before any scan: the pair was one edit, which deleted a teammate's line. The scan now spools git's closest content
  too, and the recorder keeps it if the saved text descends from it rather than from the recorded text.
- Applying that comparison to files that a pull had changed failed on seed 51: after `pull --autostash`, the recorded text was closer, so
  an upstream line travelled as an edit. Files that a movement of `HEAD` explains are git's without comparison.
- `git clean` changes nothing in the git directory. Treating the removal of all untracked files as git's would make guests leave whenever
  an owner deletes its only scratch file. The access time of `info/exclude`, reset after each scan, separates the two.

The same line comparison finds a save that an editor made from text older than a remote change. That is indistinguishable from deleting
the remote change and making another edit in one save. Keeping the change, with a warning, loses nothing; deleting it again sticks.
