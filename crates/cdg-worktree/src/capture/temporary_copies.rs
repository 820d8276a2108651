//! Recognizes the file through which `sed -i`, an editor or a script rewrites an ignored file. No
//! ignore rule matches its name, but it holds that file's text.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::Read;
use std::path::Path;

use crate::clock::get_time_ms;
use crate::disk::content::FileContent;
use crate::disk::scan::Scan;
use crate::disk::split_path;
use crate::similarity::is_unrelated;

/// Files are compared by prefixes of this size.
const SAMPLE_BYTES: u64 = 256 << 10;
/// `mkstemp` ends a name with this many letters and digits.
const RANDOM_SUFFIX_BYTES: usize = 6;

pub struct TemporaryCopy {
    pub path: String,
    pub age_ms: u64,
    /// Whether its name rules out an ordinary file.
    pub is_certain: bool,
}

fn get_alphanumeric_suffix(name: &str) -> Option<&[u8; RANDOM_SUFFIX_BYTES]> {
    (name.as_bytes().last_chunk()).filter(|suffix| suffix.iter().all(u8::is_ascii_alphanumeric))
}

/// Words are in one letter case after their first letter, and have digits only at their end.
fn has_random_suffix(name: &str) -> bool {
    get_alphanumeric_suffix(name).is_some_and(|suffix| {
        suffix.windows(2).any(|pair| {
            (pair[0].is_ascii_digit() && pair[1].is_ascii_alphabetic())
                || (pair[1].is_ascii_uppercase() && suffix.iter().any(u8::is_ascii_lowercase))
        })
    })
}

fn has_temporary_name(name: &str) -> bool {
    let name = name.trim_start_matches('.');
    let (stem, extension) = name.rsplit_once('.').unwrap_or((name, ""));
    name.ends_with('~')
        || stem.split('.').any(|part| ["tmp", "temp"].contains(&part))
        || ["tmp", "temp", "new", "old", "bak", "backup", "orig"].contains(&extension)
        || extension.parse::<u32>().is_ok()
}

/// Returns whether `name` is `original` with a suffix that does not denote a template.
fn is_backup_name(name: &str, original: &str) -> bool {
    name.strip_prefix(original).is_some_and(|suffix| {
        suffix.starts_with(|character: char| !character.is_alphanumeric())
            && !["example", "sample", "template", "dist"]
                .iter()
                .any(|word| suffix.ends_with(word))
    })
}

fn read_sample(path: &Path) -> Option<FileContent> {
    // Opening a FIFO would block.
    let (file, mut bytes) = (path.is_file().then(|| File::open(path))?.ok()?, Vec::new());
    file.take(SAMPLE_BYTES).read_to_end(&mut bytes).ok()?;
    Some(FileContent {
        mode: Default::default(),
        bytes: String::from_utf8_lossy(&bytes).into_owned().into(),
    })
}

/// Lists the new files in `scan`, other than `written_paths`, that may be a copy of an ignored or filtered sibling.
pub fn list_temporary_copies(
    root: &Path,
    scan: &Scan,
    filtered_paths: &BTreeSet<String>,
    written_paths: &[String],
) -> Vec<TemporaryCopy> {
    let removed_digests = BTreeSet::from_iter(scan.list_removals().map(|(_, digest)| digest));
    let mut private_names = HashMap::<&str, Vec<&str>>::new();
    for path in scan.ignored_paths.iter().chain(filtered_paths) {
        let (directory, name) = split_path(path);
        private_names.entry(directory).or_default().push(name);
    }
    let mut samples_by_directory = HashMap::new();
    let copies = scan.changes.iter().filter_map(|change| {
        let (None, Some((_, metadata))) = (&change.old_entry, &change.file) else {
            return None;
        };
        let (directory, name) = split_path(&change.path);
        let entry = scan.records.get(directory)?.files.get(name)?;
        let siblings = private_names.get(directory)?;
        let has_backup_name = siblings.iter().any(|original| is_backup_name(name, original));
        if (get_alphanumeric_suffix(name).is_none() && !has_temporary_name(name) && !has_backup_name)
            || written_paths.contains(&change.path)
            // Both halves of a move must be in one scan, and its content is already recorded.
            || removed_digests.contains(&entry.disk_digest)
        {
            return None;
        }
        let ignored_samples = samples_by_directory.entry(directory).or_insert_with(|| {
            let read_sibling = |&name| Some((name, read_sample(&root.join(directory).join(name))?));
            Vec::from_iter(siblings.iter().filter_map(read_sibling))
        });
        ignored_samples.first()?;
        let sample = read_sample(&root.join(&change.path))?;
        let is_similar = (ignored_samples.iter()).any(|(_, ignored)| !is_unrelated(ignored, &sample));
        // The backup of a short file may share only the start of a line with it.
        let is_backup = ignored_samples.iter().any(|(original, ignored)| {
            is_backup_name(name, original)
                && (!is_unrelated(ignored, &sample) || sample.bytes.first_chunk::<4>().is_some_and(|start| ignored.bytes.starts_with(start)))
        });
        // The output of sed may share no line with its input.
        let has_sed_name =
            (name.strip_prefix("sed")).is_some_and(|suffix| suffix.len() == RANDOM_SUFFIX_BYTES);
        (is_similar || is_backup || has_sed_name).then(|| TemporaryCopy {
            path: change.path.clone(),
            age_ms: get_time_ms().abs_diff(metadata.get_change_time_ms()),
            is_certain: is_backup || has_random_suffix(name)
                || (is_similar && (has_sed_name || has_temporary_name(name))),
        })
    });
    copies.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinary_names_are_not_temporary() {
        let is_temporary = |name: &&str| has_random_suffix(name) || has_temporary_name(name);
        let temporary = [
            "sedAb12Cd",
            "tmp.x7k2qz",
            ".env.tmp",
            ".env.4711",
            ".env~",
            "tmp.json",
        ];
        let ordinary = [
            "Dockerfile",
            "LICENSE",
            ".env.example",
            "app.sqlite3",
            "temp_sensor.py",
            "README",
        ];
        assert_eq!(
            Vec::from_iter(temporary.into_iter().chain(ordinary).filter(is_temporary)),
            temporary
        );
    }
}
