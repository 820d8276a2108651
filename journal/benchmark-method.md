# How the benchmarks get and check their answers

## Problem

A 15M-delta merge has no published result. Replicas that agree with each other prove only convergence: they all run the
same engine, so a wrong merge would pass. The engine was also going to be rewritten for speed several times.

## Options for the expected answer

| Option | Result |
| --- | --- |
| Compare replicas with each other | Kept, but it cannot find a deterministic bug. |
| Compare with Yrs or Loro | They have no provenance, and may order concurrent inserts differently: Yrs does not reproduce `git-makefile`, not even its multiset of characters. Reported, not relied on. |
| A plain Fugue tree, one node for each character | Chosen. It rebuilds the version's character list only when a run does not continue the previous one. That covers all 200 files of the 300 x 50,000 merge, 197 of the deep thread and 195 of the storm. |

The model's work budget drops the busiest files of the deep thread, which are the ones where a size-dependent bug would
show. The `one-file` merge covers that gap in part: its single file of 42M inserted characters is checked in full, because
every actor starts from a small version. Most single-file `scaling` cases exceed the budget at full size; there the only
check is that bulk and run-by-run delivery agree.

Provenance is read inside the timed part of the storm, so its checksum has to be cheap and independent of where the engine
splits spans. It is a position-weighted sum with a closed form for each span.

## Giving the peers the same edits

Neither Yrs nor Loro takes an offset at an arbitrary version cheaply, so each actor edits a real document and imports the
others' updates. That is untimed but slow (on a heavily loaded machine):

| Input | Yrs | Loro |
| --- | --- | --- |
| `S3` | 5 min | 3 s |
| `C1` | 8 s | 9 min |
| `git-makefile` | 55 s | 10 min |

The first version encoded on every run, which made repeated comparisons impractical, hence
`--peer-inputs`. The deep thread is not encoded for the peers: `one-file`, with 50,000 edits for each document, already took
6 minutes on six cores, and the deep thread has about a million edits in one file. That was an estimate, not a trial.

## Wrong guesses

- Keystroke bytes were first taken from the difference of two `sync` results, and came out as 0: those counters covered one
  call. They now come from the driver's running totals, and a test refuses a figure below 1.
- `typing` was expected to put about 9 MB of deltas in the deep thread. It gives 3.1 MB. Five million deltas are slices of
  60,000 recorded patches, so the compressor probably finds repeats that real work lacks. The same edits in per-replica
  chunks take 0.97 bytes a delta against 0.62, and `scattered` takes 2.7.
