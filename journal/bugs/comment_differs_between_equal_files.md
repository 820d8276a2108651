# A comment differs from the model in a random history with equal files
- Status: unconfirmed
- Kind: wrong answers
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: The model [does not follow a comment between equal files](comments_differ_from_model.md), as in seed 12902. CI runs 500 seeds.
- Reproduction: It did not reproduce: `CDG_SEED=12902 CDG_SEED_COUNT=1 cargo test -p cdg-core --test properties` passes. That seed may now generate another history, and the gap in the model remains.
- Fix: None yet.
- Test: none
