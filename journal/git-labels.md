# Labelling git's changes by blob ID

## Problem

A guest's git command must not change a teammate's files, so a scan had to decide for each change whether git made it. Git reports
nothing, and `git clean` or `git restore -p` leave no object. The code therefore read the access times of three files in `.git`, dated
`.git/config` two days ahead, hard-linked old indexes, parsed the running shell commands and commit messages, and compared texts by
distance. Each rule separated two histories and confused two others, and a wrong answer deleted a teammate's text.

## Decision

Holds now protect received text whatever the label, so a label only selects the author and the branch. `git/labels.rs` gives a path the
last blob that git is known to have put there, and has no answer otherwise. [The manual](../docs/reference/git-labels.md) lists the evidence.

A snapshot stores what the index links used to provide: the paths at which the index differs from `HEAD`, and the index's own
modification time. An entry with a later change time proves that the file had that blob after the previous scan.

## Options

| Option | Result |
| --- | --- |
| Label only a file that still equals git's blob | Not built. `git restore FILE` and an edit would be held, although the index entry proves the intermediate blob. With that entry, `git restore` followed by `touch`, an edit or a rename keeps its label. |
| Search the tips of all references | Not built: it needs one lookup for each pair of a reference and a path. One `git diff-tree` over the latest 300 commits already existed, and also finds `git checkout HEAD~ -- FILE`. |
| Compare an object's birth time with the file's, to tell a merge from an edit that was added | Not kept. `sed`, `git add` and a formatter that changes nothing give the same order. |
| Leave a committed three-way merge without a label | Built first, and wrong: a guest's `git merge --squash` and `git commit` changed the owner's files, which 0.3.1 had prevented. |
| Repeat the merge and compare blob IDs | Kept, in `git/merged_blobs.rs`. `git commit` deletes `AUTO_MERGE` and `SQUASH_MSG`, but the inputs remain in the commits that `HEAD` lacks. n changes of a path give n(n+1)/2 ranges, so only those whose blob sizes add up are merged, and at most 8. That misses a merge whose sides share a change. |
| Trust any `AUTO_MERGE` | Rejected by reading: a stale tree lacks every file added since, so each removal would match. Only a tree that differs from the previous snapshot's counts. |
| Take the reflog's `reset: moving to HEAD` as proof that a stash rewrote its files | Wrong. `git stash --staged` logs it for a mixed reset, and a test showed the guest leaving. An index entry without stat data now rules it out. |

One rule reads the index's state instead of a blob ID. A rebase deletes the tree of its autostash's conflict, so the markers got the
person as their author. A file that a new stash has, and that is unmerged, counts as git's if no write followed git's last command.

Two necessary conditions keep git processes out of most hooks: git replaces a file instead of writing into it, and it modifies its
directory afterwards.

## Renames

Equal files were paired in path order, so an edit of `api/Dockerfile` landed in the renamed `web/Dockerfile`. The file index now stores
a hash of each inode number and birth time. The inode number alone is not enough, because file systems reuse it at once. An inode alone
is not enough either: `sed -i.bak` and an atomic save move inodes without renaming anything, so a path that continues with related
content keeps its file.

Ranking by percentage was still arbitrary for files that differ in one replaced line, since only the length of that line decided. Pairs
are ranked by shared bytes, and a tie pairs nothing. Masking redacted text needs a source even for a tie, and has its own function.

A one-to-one match among the changed files was not enough: after `rm -r api; cp -r web client`, the only removed and the only created
Dockerfile are equal. A scan therefore also looks up both contents in the file index, if no inode explains a removal and a creation.
