# Finding the origin of restored and moved text

## Problem

A stash and its pop, a rebase or the next thread wrote an agent's text again, and blame then named git or whoever ran the command.

## Design

The repository has one index of file versions: a thread, a frontier, a path, the hash of the text, and the hashes of the lines that an
edit inserted or deleted. Changed lines select earlier versions, whose text and provenance come from the stores. Rejected without
being built:

- **Provenance in every index row.** It costs a blame for each edit. Only the result for an imported file is cached, because each thread's
  import leads to the previous thread's.
- **Origins for copies.** An agent often writes the new file before it cuts from the old one, which looks like a copy. But boilerplate is
  copied too, and would be linked to an older prompt. Instead the cut writes the pasted text again, with its origin.

## Measurements

`cdg-bench commit-links`, in characters other than whitespace. The git/git and the last psf/requests runs had a watcher.

| Repository, commits | Version | Right | Of those, ambiguous | Unlinked | Wrong |
| --- | --- | --- | --- | --- | --- |
| rust-lang/cargo, 50 | First | 129,408 | 56,751 | 36 | 85 |
| | With 1 to 3 | 129,598 | 56,838 | 0 | 0 |
| psf/requests, 100 | First; every hunk an `Edit` | 39,775 | 17,479 | 13 | 0 |
| | With 1 to 3 | 39,802 | 17,506 | 13 | 13 |
| git/git, 50 | With 1 and 2 | 908,897 | 596,673 | 41 | 916 |
| | With 1 to 3 | 917,063 | 604,835 | 37 | 916 |

1. A line that is back in its file has not moved. Text that had been deleted and restored gave its origin to a later copy.
2. A file that git restores is compared with the earlier version as a whole. One diff across many edits pairs repeated lines, such as a
   changelog's headings, differently from the edits. This and the first change were measured only together.
3. Nor has a line moved if it stays in its file in the same save.

Each remaining wrong character was linked to a `Write` of the whole file, while git's default diff calls it unchanged. Exempting every
such character from the exit status was tried first, and would have hidden a `Write` that takes over a whole file. The ledger was at
fault: two texts do not say which of several equal lines is new. In psf/requests git keeps the first of five `@staticmethod` lines, and
cdg the one that still precedes the old function. In two translation files of git/git, another of git's algorithms calls each of the 29
disputed lines changed. The ledger now accepts any of the four for a `Write`.

The benchmark got its `Write`
calls after a git/git run with an `Edit` for every hunk had reached only its seventh thread in six minutes: an edit costs several passes
over its file.

The thresholds of 20 and 120 letters and digits were not tuned.
