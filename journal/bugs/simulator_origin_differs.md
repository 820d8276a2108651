# A simulator seed finds another origin than expected
- Status: open
- Scripts: none
- Finder: a model that checked the fixes of sync
- Symptom: `cdg-sim --seed 8100304` failed `provenance` twice on e2d1a55, and again on 69dec0a: a character's origin was another delta, with the right message. The other 2,999 seeds from 8100000 passed, and 0.3 passes this one.
- Cause: Not diagnosed. It may be a regression, or an older bug or an error of the checker that the new schedule exposes.
- Fix: none yet.
- Test: none; a seed repeats only on its commit
