//! Retains the objects of the LFS pointers that threads record.
//!
//! No git reference names an uncommitted version, so `git lfs prune` deletes its object. A hard link
//! in `GIT_COMMON_DIRECTORY/cdg/lfs` keeps it, and takes no space until then.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::Repository;
use crate::disk::content::FileContent;
use crate::error::{IoContext, Result};
use crate::layout::GIT_STATE_DIRECTORY_NAME;
use crate::state_files::create_private_directory;

impl Repository {
    /// Durably retains the objects of those `contents` that are LFS pointers.
    pub(super) fn retain_lfs_objects(&self, contents: &[FileContent]) -> Result<()> {
        let (directory, mut new_paths) = (self.get_retention_directory(), Vec::new());
        for [object_path, retained_path] in self.list_lfs_paths(contents.iter())? {
            create_private_directory(&directory)?;
            if link_file(&object_path, &retained_path).add_context("retain", &object_path)? {
                new_paths.push(retained_path);
            }
        }
        if !new_paths.is_empty() {
            new_paths.extend(directory.ancestors().take(2).map(Path::to_owned));
        }
        new_paths.iter().try_for_each(|path| {
            File::open(path)
                .and_then(|file| file.sync_all())
                .add_context("sync", path)
        })
    }

    /// Returns the pruned objects of `contents` to git-lfs.
    pub(super) fn restore_lfs_objects<'a>(
        &self,
        contents: impl Iterator<Item = &'a FileContent>,
    ) -> Result<()> {
        for [object_path, retained_path] in self.list_lfs_paths(contents)? {
            link_file(&retained_path, &object_path).add_context("restore", &object_path)?;
        }
        Ok(())
    }

    fn get_retention_directory(&self) -> PathBuf {
        self.get_common_directory()
            .join(GIT_STATE_DIRECTORY_NAME)
            .join("lfs")
    }

    /// Lists the path of each pointer's object in git-lfs, and that of its retained link.
    fn list_lfs_paths<'a>(
        &self,
        contents: impl Iterator<Item = &'a FileContent>,
    ) -> Result<Vec<[PathBuf; 2]>> {
        let ids = Vec::from_iter(contents.filter_map(FileContent::parse_lfs_object_id));
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let storage = self.query(&["config", "lfs.storage"])?;
        let storage = storage.as_deref().filter(|storage| !storage.is_empty());
        let storage = self.get_common_directory().join(storage.unwrap_or("lfs"));
        let retention_directory = self.get_retention_directory();
        let format_paths = |id: &str| {
            let object_path = format!("objects/{}/{}/{id}", &id[..2], &id[2..4]);
            [storage.join(object_path), retention_directory.join(id)]
        };
        Ok(ids.into_iter().map(format_paths).collect())
    }
}

/// Links or copies `source` to `target`. Returns `false` if the former is absent or the latter exists.
fn link_file(source: &Path, target: &Path) -> io::Result<bool> {
    if target.try_exists()? || !source.try_exists()? {
        return Ok(false);
    }
    let directory = target.with_file_name("");
    fs::create_dir_all(&directory)?;
    if fs::hard_link(source, target).is_err_and(|error| error.kind() != ErrorKind::AlreadyExists) {
        let copy = tempfile::NamedTempFile::new_in(directory)?;
        fs::copy(source, copy.path())?;
        copy.as_file().sync_all()?;
        copy.persist(target)?;
    }
    Ok(true)
}
