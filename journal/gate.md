# Deciding which hunks to hold

**Problem.** A stale save, a git command and a deliberate edit can leave identical bytes. The recorder used to classify each save by
its closest earlier version, access times and similarity. Each fix of one twin broke the other, and a wrong guess deleted a teammate's text.

**Decision.** `cdg-gate` holds each hunk without a proof that undoes a received change. It sees only text and provenance, so no wrong
label can lose text. A Python prototype had compared eight policies; this entry covers what changed on the way to real text.

**Method.** `crates/cdg-gate/tests/histories` runs 60 random steps on one file in one to three directories, with the real diff and the real
gate, against a ledger of intentions. Its action rates are assumed, and its edit positions are uniform. A second test saves every earlier
version of a file that has only eight distinct lines, with and without one new line.

## Protection by value instead of stored pins

The prototype remembered which received words a directory had moved. It lost text in one of 10,000 seeds, 12964:

1. Directory 2 runs `git stash`. The removal of a teammate's line is held.
2. The teammate removes the line and brings it back, so the branch has it under new character IDs, and directory 2's disk shows it again.
3. `git stash pop` inserts the line a second time. An insertion passes, so that copy is directory 2's own text. Nothing was deleted in this
   scan, so it is no move, and gets no pin.
4. The teammate's stale save removes the original, which is its own text. A stale save in directory 2 then removes the last copy.

The cause is that protection followed character IDs and moves, while a *copy* changes the IDs too. Pinning copies as well would add another
event that must be recognized and stored. The gate now derives protection from the tombstones: a hunk may not remove the last occurrence of
a word that a received change once inserted, or a line with received text that this directory has deleted elsewhere. That needs no state
and no migration, and it also covers text that a resolution on another replica has restored.

## A diff's alignment is arbitrary

The prototype's words were unique. In real text a diff may describe a reversal entirely by local lines: it deletes the local one of two
equal lines, or reverses a swap by moving the other line. These are the stale saves, of about 50,000, that published part of a reversal:

| Rule for exact reversals | Unedited buffer | With one new line |
| --- | --- | --- |
| Slide each hunk, compare each whitespace gap, and compare with the diff to the text without received changes | 677 | not measured |
| Match the saved text against the history, with each received segment optional | 0 | 3,312 |
| Also diff and match the text without its new lines, and map the result back | not measured | 358 |
| Skip the new lines within the same alignment | 0 | 7 |
| Keep matches that have undone nothing apart from the others | 0 | 0 |

The second diff failed because two alignments of repetitive text do not correspond. One more failure appeared in 400,000 further seeds: a match
ended at its first agreement with the diff, which had moved a blank line needlessly. Matches now continue until the text differs.
In periodic text their number grows with the number of received segments. Keeping the closest 32 passed a stale save of 30,000 equal lines, once
another rule no longer hid that. Beyond that count the next change is now held.

A stale buffer that also *rewrites* a line beside such a reversal is caught only by the rules for words.

## Returning to git's `HEAD`

Without this rule a directory's unlabelled `git restore` or `git stash` removes its own shared work from every other directory. The caller
passes `HEAD` and the index of the *previous* scan; the current ones would also match each pull and each staged edit. A hunk is held if the text
around it equals the baseline, if it restores a line of the baseline, or if the save removes every uncommitted line and the hunk keeps no word of them.

| 10,000 histories each | Losses | Resurrections | Shared discards | The same after another write | Needless holds |
| --- | --- | --- | --- | --- | --- |
| Three hostile directories, without this rule | 0 | 0 | 14,460 | 4,701 | 4.2% |
| With it | 0 | 0 | 0 | 129 | 5.2% |
| Two teammates, without this rule | 0 | 0 | 5,148 | 25 | 3.4% |
| With it | 0 | 0 | 0 | 1 | 4.1% |

A shared discard is a scan that publishes git's removal of uncommitted text. The model gives the gate no git labels at all.

All that remain have a second write before the scan. By the rule, that write must change the same lines, so that the result equals an
ordinary edit of one's own lines; the 130 cases were not read one by one. The prototype had measured the alternative, protecting all of one's own text:
5.0% needless holds instead of 2.0%.

## Needless holds

Seeds 300,000 to 309,999, by `CDG_FIRST_SEED=300000 CDG_SEED_COUNT=10000 cargo test -p cdg-gate --test histories -- --nocapture`. None has a loss or a resurrection.

| Workload | Deliberate edits that start a hold | Without the formatter | Proven edits that join a hold |
| --- | --- | --- | --- |
| One engineer | 0.03% | 0.03% | 0.4% |
| One engineer who merges a fork, and edits without a plugin | 1.2% | 1.1% | 0.4% |
| Two teammates | 4.1% | 2.1% | 2.4% |
| Two teammates with an editor plugin | 2.6% | 0.5% | 2.3% |

For real text, a throwaway program replayed 600 commits of this repository through the gate: 12,011 hunks of modified ASCII files under 60 kB.
Two directories took turns, with no proofs and no baselines, so every edit of the other's recent text counts.

| Commits in one thread | Held hunks | Deletes received text | Restores deleted text | Other |
| --- | --- | --- | --- | --- |
| 2 | 0.4% | 37 | 9 | 3 |
| 5 | 0.7% | 54 | 13 | 21 |
| 10 | 1.1% | 78 | 27 | 29 |
| 30 | 2.8% | 225 | 64 | 47 |

The model's formatter toggles the indentation of random lines, so two teammates' formatters often reverse each other exactly. The prototype had no
rule for whitespace. The test's limits apply to the rate without the formatter; that was decided after the first run showed 3.9% with it.

| Change | Effect on two teammates, 1,000 seeds |
| --- | --- |
| An edit beside held lines is a hunk of its own | Delayed proven edits fell from 5.8% to 2.4% |
| The tombstone of a line that the file still has protects only against its exact return | Not measured here. It removed a hold of `import sys` beside a merged duplicate of `import os`. |

**Wrong reports of the ledger.** Four of 50,000 histories reported a loss or a resurrection inside a word that two concurrent replacements had
fused, such as `w0063w0079`, because the ledger edited half of that word. An edit replaces a whole word, and makes it the editor's own. One
counted half of a committed line's move as uncommitted work. The ledger was corrected, and the figures above are from seeds that had not run before.

## Cost

A stale save with a received change in every tenth item, and with every rule active, in a development build on a loaded machine:

| File | 0.5 MB | 5 MB |
| --- | --- | --- |
| Short lines | 45 ms | 0.40 s |
| One line | 115 ms | 1.8 s |
| Changes of indentation | 40 ms | 0.54 s |
