# The merge base of `cdg export git`

## Problem

An export merged each file against the thread's import, or against the last commit that git had checked out. A `git commit` changes no
file, so the thread has no record of it. In a trial of everyday work, seven files were committed and then edited again, and the export
reported all seven as conflicts. The code showed a worse case: an edit that was committed and then reverted equals the import, so the export
skipped the file and silently kept the committed text.

## Options

| Base | Assessment |
| --- | --- |
| The checkout's `HEAD` | Not built. After `cdg switch`, `HEAD` can hold commits that the branch has never seen, and the export would revert them. |
| A git record for each commit | Not built. A partial commit equals no version of the thread, and existing threads have no such records. |
| For each file, its latest committed content that the thread also had | Chosen. It needs no stored data. A file without a match keeps the earlier base. Later fixes added [the order of the contents](bugs/export_undoes_revert_of_second_commit.md), [who undid them](bugs/export_keeps_amended_line.md) and [single hunks](bugs/export_keeps_line_of_partial_commit.md). |

## Cost

Without new commits, the export runs up to four more git commands. With them, it runs `git rev-list` for each changed file, and reads the
versions of the files that those commits changed until the latest commit matches. That time was not measured.
