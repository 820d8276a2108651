# Telling a moved ignored file from the source of a build's output

## Problem

A file that leaves an ignored directory and is saved by a rename has a new inode. Only its name and text relate it to the file that is gone.
A build's output has the name and the text of its source, so the same evidence [kept source files out of the thread](bugs/rebuild_hides_renamed_source_file.md).
An exemption by name for that [uploaded private files](bugs/moved_ignored_file_escapes_sketch.md).

These two histories differ in a few bytes, which 8 samples miss:

| Recorded file | Removed ignored file | New file | Must be |
| --- | --- | --- | --- |
| A source | The source, and `"use strict"` | The source, edited | Recorded |
| A template | The template, and a password | The template and the password, edited | Listed |

## Options

| Option | Result |
| --- | --- |
| Exempt a file if a recorded namesake was removed | The previous rule. It uploads the second row, and misses a rename. |
| Do not count samples that a recorded file has | Not built alone. All 8 samples are the template's, so it uploads the second row under any name. |
| Hashes of lines | Not built. An edit on the password's line hides it. |
| Hashes of words | Not built. A large repository has every word of a private note. |
| Sample only unrecorded text | Not built. Each change of an ignored log would read the recorded files. |
| A hard link to each ignored file | Not built. It keeps deleted secrets, and changes their change times. |
| **A Bloom filter of all 8-byte windows, compared after the recorded text is subtracted** | Built |

The samples and the name still select the suspects, so no file is listed for its filter alone. A suspect is cleared unless it has 8 adjacent windows
that the filter has and no similar recorded file has. One inserted byte gives 8 such windows, and a deletion, such as that of `export`, gives 7.
The recorded text comes from the spool and the store, because a renamed source has left the disk. Only a scan with a suspect opens the store, and an error clears nothing.

## Results

The input has about 100 Rust files with a license header of 900 bytes, an output of each, and 1,920 files in `node_modules`. One command renames and edits a third
of the sources, adds 11 short files with the header, and removes the outputs. The machine was loaded.

| | Before | After |
| --- | --- | --- |
| Source files that were listed | 20 | 0 |
| CPU time of that `cdg status` | 246 ms | 257 ms |
| CPU time of an idle `cdg status`, in three runs of 20 | 16, 17, 20 ms | 24, 20, 18 ms |
| Capture database | 0.3 MB | 3.1 MB |

The idle cost is one `lstat` for each sketched file, which finds a write in place.

## A save after the last scan

The filter describes the file at the last scan. A copy of a template that then [got a password and was moved](bugs/filled_template_leaves_ignored_directory.md)
was cleared and uploaded. It leaves the same evidence as a new source file with an output's license header. So a suspect with any unrecorded text now stays
listed, unless a recorded file of its name was removed. That gives up the gain in the first row of the results, which was not measured again.

| Option | Result |
| --- | --- |
| Undo the whole comparison | Rejected. It lists the same source files, and reopens two leaks. |
| Clear a suspect that any removed recorded file explains | Not built. It uploads the password if the same command removes the template. |
| As that, if the suspect also has recorded text that the filter lacks | Not built. It should record most renamed sources, but uploads the password if the same save resets a value to the template's. |

## What remains

- A file that gets a password and the name of a recorded template [is uploaded](bugs/filled_namesake_leaves_ignored_directory.md) if that template is removed before the same scan.
- A file that is under 1 s old still counts only by its name. A [generator's staged file](bugs/staged_file_hides_generated_files.md) and a new private file
  leave the same evidence, if each is copied out and removed. Excusing a file whose inode is found elsewhere was rejected: an editor's backup keeps the inode of the original.
- A secret of under 8 bytes in otherwise recorded text is missed if the same save edits the bytes beside it.
- A file without a filter whose samples are all recorded text stays listed after a rename, since the rest of it is unknown.
- Whoever can read the capture database can test guesses of an ignored file's text against its filter. The row is erased when the file is gone.
