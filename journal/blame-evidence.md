# What blame needs as evidence

## Problem

Blame called a link `exact` whenever text was equal. Five inputs showed the same mistake: a token that a diff kept in an unrelated line, a line that
two prompts wrote, a line that a person retyped, a formatter's spaces, and a deletion, which leaves no character at all. Two more lost right links
to evidence that was too strict: a commit's date, and a reviewer's change of one digit.

## Kept tokens

| Option | Result |
| --- | --- |
| Replace whole lines | Not built: unchanged characters would get a new cause, and concurrent edits of one line would double it. |
| Keep a token only if its old and new line are each other's best match, or one is a split or join of the other | Fixes `N = 30` to `N = 60`, `P = 30`. It still failed with the two new lines swapped, because a minimal diff prefers the two tokens `= 30` to `N`. |
| Also match first the words that start one line on each side (**chosen**) | Fixes both. With one word it still failed behind `const` or `self`, so up to three count. A block whose matches all lie in such line pairs keeps its earlier diff. |

## Moves

A cut and a paste are twins of one prompt deleting its line while another writes the same line. The recorded difference is whether one prompt, or one scan,
did both. Text that a call states is now a move only then; otherwise that call did write it, so naming it is true in both twins. A person's move over two
saves has no prompt, and is `inferred`.

A wrong guess: leaving lines that were edited in place out of the index. Their entry also hides the older version that first had them, so `N = 3` that was
typed again got its first author back. They stay indexed, and are only marked as not movable.

## Deletions

The weave keeps deleted characters in place, so a line's deletions need no new data. A deleted word belongs to a line if no line break, visible or deleted,
separates it from one of the line's visible words. Three kinds are skipped: git's, a merge's, and the removal of one of two concurrent insertions.

The first version lost the deletion after `git stash pop` and in the next thread, since git writes the line anew. The origin index already finds the
version that had the shortened line, by its hash. That link is `inferred`.

The project index stores a deletion as a segment of length 0, which release 0.3.1 reads and ignores.

## Commits

| Question | Earlier evidence | Now |
| --- | --- | --- |
| Is this commit the thread's? | Equal content | The thread's record of the commit. A squash is `inferred`, as is its twin, the retyped text. |
| Did the thread precede the commit? | Clocks | Clocks first. For a line that is still unlinked: exactly the same change, by a thread that does not descend from the commit. |

Dropping the date for every candidate was rejected: a later thread that starts from an older commit and writes similar text would take a person's lines.
