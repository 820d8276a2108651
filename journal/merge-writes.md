# A merge's own writes

## Problem

A merge deletes duplicates, copies text and replaces files. Later merges took those writes for a user's. Without git or any fault, one
deleted a line that both sides had, and another inserted a line that the fork had deleted. Each earlier fix had added a condition for one history.

## The fuzzer

`crates/cdg-core/tests/merge_fuzzer` runs random histories against a ledger of what users did. Its files have 1 to 12 lines, and up to 90%
of the changes are made twice, so it is far denser than real work. A history has about six merges.

| Engine | Histories | Violations | Merges of clean sides that conflict |
| --- | --- | --- | --- |
| 0.3.1, with an earlier and slightly stricter ledger | 5,000 | 31 | 26.3% |
| This design, seeds from 1,000,000, before the last fix | 100,000 | 22 | 26.2% |
| This design, seeds from 2,000,000 | 100,000 | 20 | 26.1% |

This design missed the target of no violation; [revivals](revival.md) continue it. Each new range of seeds has shown new, rarer kinds.

The ledger was corrected about as often as the engine. It permits what git also does: a deletion applies to an equal line that a merge has united with the
deleted one, and a line that both sides have may stay. A user who ends a conflict accepts its text. After git has hidden a line, a recreated file gets one
more line, because a file that equals git's is indistinguishable from a shared commit. One such correction went too far. It excused each line that only one of two files had, and
so hid the reported loss, which only its own script then showed.

## Options

| Option | Outcome |
| --- | --- |
| An operation that revives characters | [Built later](revival.md). It needs a new format and new snapshots. It would remove the copies within a file, but not those between two files or the guessed bases, which most remaining violations involve. |
| Record, for each duplicate, the copy that stays | Rejected on paper. Released merges lack it, and git's changes would still need the comparison of texts. |
| A recursive base, as git computes for several ancestors | Rejected on paper. Directories that sync continuously would recurse through their whole history. A union is trusted outside its own conflicts instead. |
| Recognize a merge's removal by its low actor | Not enough. It does not name the file that stays, and 1 in 256 released actors is low. The actor only ranks writes. |
| Keep the copies, record replacements, and check each result | Chosen. It needs no new format. |

## The design

- **Rank.** A merge that changes the tree writes with an actor whose first byte is 0, so every release lets a user's concurrent write win.
- **Replacements are recorded,** in a conflict record that released code ignores.
- **Counts are a postcondition.** A repair that would give a line the wrong count is withdrawn. What is still wrong is a conflict.
- **Copies share a root,** by their origin. A user's deletion of one applies to all, and two concurrent copies conflict.
- **A merge ends no conflict** that a side still lists.

The parts were not measured separately.

## What failed

- Making each line that both sides have survive, in every file. Two users who delete two equal lines far apart expect a clean merge, as in git. The rule
  now needs copies from concurrent insertions.
- Counting repeated lines such as `}` against the plain base. By reading, an equal change plus any other deletion would be a false conflict.
- Repeating the kept file's mode only if it had the higher ID. A user's removal can complete a cycle of removals, which left no file.
- Using the first of a fragment's deleters. Their order depends on arrival, and replicas listed different conflicts.

## Real merges

`cdg-bench git-merges`, 300 merges each, gave the same files for 0.3.1 and for the first commit of this design: none wrong, and extra conflicts in 6 of
git/git's 5,051 clean files, 0 of rust-lang/cargo's 521 and 0 of psf/requests' 413.
