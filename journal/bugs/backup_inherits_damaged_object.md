# Backups succeed without a warning while no kept generation can be restored
- Status: fixed
- Kind: data loss
- Scripts: `backup_inherits_damaged_object`
- Finder: a model that tested the operator's tools
- Trigger: A bit flips in files of `objects/`, in a directory of under 1 MB. Three runs with `--keep 2` follow. The guide admits that damage can stay for 30 runs.
- Symptom: Each run reports success. All generations share the files, and the restore of the whole cluster fails for one of them, although the bucket has it intact.
- Expected: The next run downloads the objects again, or the restore works without them.
- Cause: A run verified a thirtieth of the objects at any size, and a restore ended at the first damaged one. A page counted as present without its base.
- Fix: Objects have the budget of pages, so those of a small directory are verified in every run. The bases of every page must exist. A restore takes a damaged object from the replaced cluster's bucket, or else warns and restores the rest.
- Test: the scenario `backup_inherits_damaged_object`; `a_backup_holds_each_object_once_and_restores_without_the_old_ones`
