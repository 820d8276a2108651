# Blame in a plain clone names a wrong prompt as exact
- Status: fixed
- Symptom: A line that a person typed without cdg was linked to an unmerged thread's prompt, as `exact`.
- Cause: Equal content counted as proof, but a squash and retyping give the same commit.
- Fix: `exact` needs the thread's record of that commit. Both twins are `inferred`; see [blame-evidence](../blame-evidence.md).
- Test: the scenario of the same name, which runs both twins and a recorded commit
