//! Makes the files that a scan has read durable before the index or the store describes them.
//! Otherwise a power loss could empty or remove one, which the next scan would record as an edit.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use rayon::prelude::*;

use super::handle::DirectoryHandle;
use super::write::sync_directory;
use super::{list_ancestors, split_path};

/// For more files than this, one sync of the file system is faster than one for each file.
pub const MAX_FSYNC_COUNT: usize = 1000;
/// Starting threads for fewer files costs a hook more than it saves.
const MIN_PARALLEL_FSYNC_COUNT: usize = 8;

/// Syncs the content of the files at `paths`, and the directories that name them or no longer do.
pub fn sync_files(root: &DirectoryHandle, paths: &[String]) -> io::Result<()> {
    if paths.len() > MAX_FSYNC_COUNT {
        return root.sync_file_system();
    }
    let sync_file = |path: &String| {
        let (directory, name) = split_path(path);
        let parent = root.open_descendant(directory, false)?;
        accept_unsupported(parent.map_or(Ok(()), |parent| parent.sync_file(name)))
    };
    match paths.len() < MIN_PARALLEL_FSYNC_COUNT {
        true => paths.iter().try_for_each(sync_file)?,
        false => paths.par_iter().try_for_each(sync_file)?,
    }
    BTreeSet::from_iter(paths.iter().flat_map(|path| list_ancestors(path)))
        .into_iter()
        .try_for_each(|directory| accept_unsupported(sync_directory(root, directory)))
}

/// A read-only file system, or one without `fsync`, has nothing that could be made durable.
fn accept_unsupported(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| match error.kind() {
        ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem | ErrorKind::Unsupported => Ok(()),
        _ => Err(error),
    })
}
