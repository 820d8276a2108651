# The files of a submodule that is removed in two steps stay on the branch
- Status: fixed
- Scripts: `removed_submodule_stays_on_branch`
- Finder: a model that fixed the other bugs of submodules
- Symptom: The files are not on disk, not recorded as removed and not listed.
- Cause: The first step removes the files' index entries, so no scan sees the second one as a removal. Before a former submodule was excluded, `git rm --cached` kept the entries, and with them leaked private text.
- Fix: Once git no longer has its submodule, a file without an index entry is on disk, recorded as removed, or listed. A scan adds the removals of the retained paths that no submodule and no gitlink contains. If the submodule left with `HEAD`, it is listed instead, like one that is checked out. Recording that with git's label was tried first: a return to the commit wrote no file, so the files never came back.
- Test: the scenario, `the_files_of_an_absent_submodule_are_removed_when_git_no_longer_has_it`, and `a_guest_at_a_commit_without_its_absent_submodule_removes_no_file_of_the_owner`
