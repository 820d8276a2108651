# A merge detached a comment from a line that it copied
- Status: fixed
- Scripts: `merge_detaches_comment_on_copied_line`
- Finder: a model that tested the engine
- Symptom: Two branches created an equal file, and merged. A later comment on a new line of the removed copy had length 0 after the next merge.
- Cause: The comment was mapped at the removal, which a merge writes before the splices that copy the line.
- Fix: It is mapped at that merge's record of the file that stays.
- Test: the scenario
- Scenario: keep
