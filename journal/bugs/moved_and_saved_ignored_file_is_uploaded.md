# A file that is moved out of an ignored directory is uploaded if an editor saves it before the next scan
- Status: fixed
- Kind: security
- Scripts: `moved_and_saved_ignored_file_is_uploaded`
- Finder: a model that tested secrets and access
- Trigger: Plain use without a watcher. `private/` is ignored. Run `mv private/credentials.json .`, edit the file with `sed -i` or an editor that saves by a rename, and run `cdg sync`.
- Symptom: A new replica reads the whole file.
- Expected: The file is listed until `cdg add`, as it is after the same edit in place.
- Cause: No scan enters an ignored directory, so a removal there left no evidence, and the saved file had a new inode.
- Fix: Each full scan keeps the names and sketches of the files in ignored directories, up to 256 directories and 2,048 files, and lists one again only if it has changed. A new file is listed if one has left them that has its name or similar content. Comparing stems, extensions and sizes [listed ordinary files](rebuild_hides_new_source_file.md). Counting every removal, as for an ignored file beside recorded ones, would list each new file beside a build. The change time of the directory alone has the same fault. A file beyond those limits, or one that gets another name and mostly other content, is still taken for a copy.
- Test: the scenario; `later` creates the file in a subdirectory after the first scan, and in `build` an ordinary new file is recorded
