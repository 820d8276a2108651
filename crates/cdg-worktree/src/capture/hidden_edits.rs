//! The edits that git hides, by `skip-worktree` or `assume-unchanged`, and that no call is the cause of
//! when it shows them again.
//!
//! The call that clears the flag may edit the file too. To tell the two edits apart without a copy of
//! private text, each scan notes the hashes of a hidden file's lines.

use std::collections::{BTreeMap, HashMap};

use super::Capture;
use super::disk_state::DiskState;
use crate::admission::state::{HIDDEN_FILES_KEY, HiddenLines, REVEALED_FILES_KEY};
use crate::disk::content::FileContent;
use crate::error::Result;

/// Every scan reads a hidden file that has changed.
const MAX_HASHED_BYTES: usize = 256 << 10;

fn hash_line(line: &str) -> u64 {
    // A scan hashes the form on disk, and the recorder the stored form.
    let hash = cdg_delta::BlobId::compute(line.trim_end_matches(['\r', '\n']).as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

pub(super) fn hash_lines(content: &FileContent) -> HiddenLines {
    let text = content
        .as_text()
        .filter(|text| text.len() <= MAX_HASHED_BYTES)?;
    Some(text.split_inclusive('\n').map(hash_line).collect())
}

/// Returns the lines with `hashes` that one of `texts` has. Any other was removed before it was recorded.
pub fn rebuild_text(hashes: &[u64], texts: [&str; 2]) -> String {
    let all_lines = texts.iter().flat_map(|text| text.split_inclusive('\n'));
    let mut lines = HashMap::new();
    for line in all_lines {
        let known: &mut &str = lines.entry(hash_line(line)).or_insert(line);
        if !known.ends_with('\n') {
            *known = line;
        }
    }
    let mut text = String::new();
    for line in hashes.iter().filter_map(|hash| lines.get(hash)) {
        if !text.is_empty() && !text.ends_with('\n') {
            text.push('\n');
        }
        text.push_str(line);
    }
    text
}

impl Capture {
    fn load_hidden_lines(&self, key: &str) -> Result<BTreeMap<String, HiddenLines>> {
        Ok(self.database.get_value(key)?.unwrap_or_default())
    }

    /// Call this inside the database transaction that spools the changes of `state`.
    pub(super) fn save_hidden_edits(&self, state: &mut DiskState) -> Result<()> {
        let mut hidden_files = self.load_hidden_lines(HIDDEN_FILES_KEY)?;
        hidden_files.append(&mut state.hidden_files);
        if hidden_files.is_empty() {
            return Ok(());
        }
        let (mut revealed_files, filtered_paths) =
            (self.list_revealed_files()?, self.list_filtered_paths()?);
        for path in &state.inspected_paths {
            if let Some(lines) = hidden_files.remove(path)
                && (state.changes.iter())
                    .any(|change| change.path == *path && change.content.is_some())
            {
                // The lines of a filter's output are not those on disk.
                let lines = lines.filter(|_| !filtered_paths.contains(path));
                revealed_files.insert(path.clone(), lines);
            }
        }
        self.database
            .set_value(REVEALED_FILES_KEY, &revealed_files)?;
        self.database.set_value(HIDDEN_FILES_KEY, &hidden_files)
    }

    /// Lists the spooled files whose changes git had hidden.
    pub fn list_revealed_files(&self) -> Result<BTreeMap<String, HiddenLines>> {
        self.load_hidden_lines(REVEALED_FILES_KEY)
    }

    pub fn remove_revealed_files(&self, recorded_paths: &[String]) -> Result<()> {
        self.database.run_transaction(|| {
            let mut files = self.list_revealed_files()?;
            files.retain(|path, _| !recorded_paths.contains(path));
            self.database.set_value(REVEALED_FILES_KEY, &files)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rebuilds_the_hidden_text_without_lines_that_were_never_recorded() {
        let hashes = hash_lines(&FileContent {
            mode: Default::default(),
            bytes: "port = 80\r\nhost = a\r\npassword = b\r\n".into(),
        });
        let text = rebuild_text(
            &hashes.unwrap(),
            ["host = a\ndebug = true\n", "port = 80\n"],
        );
        assert_eq!(text, "port = 80\nhost = a\n");
    }
}
