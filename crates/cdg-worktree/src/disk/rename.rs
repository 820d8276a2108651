//! Renames within one directory that never overwrite a user's file.
//!
//! NFS and some FUSE file systems have no rename flags. There, a hard link takes a free name, since
//! `link` fails if the name exists, and an exchange has three steps:
//!
//! ```text
//! rename TEMPORARY -> SPARE
//! rename NAME      -> TEMPORARY    takes whichever file has the name, so no save is lost
//! link   SPARE     -> NAME         fails if an editor has saved since the previous step
//! ```

use rustix::fs::{AtFlags, RenameFlags};
use rustix::io::{Errno, Result};

use super::TEMPORARY_PREFIX;
use super::handle::DirectoryHandle;
use crate::platform::rename_with_flags;

const SPARE_SUFFIX: &str = "-spare";

impl DirectoryHandle {
    pub fn rename_child(&self, from: &str, to: &str) -> Result<()> {
        rustix::fs::renameat(self, from, self, to)
    }

    /// Fails with [`Errno::EXIST`] if `to` exists.
    pub fn rename_to_free_name(&self, from: &str, to: &str) -> Result<()> {
        match rename_with_flags(self, from, to, RenameFlags::NOREPLACE) {
            Err(error) if is_unsupported(error) => self.rename_by_link(from, to),
            result => result,
        }
    }

    /// Swaps two files. Fails with [`Errno::EXIST`] if a new file takes `name` meanwhile.
    pub fn exchange_children(&self, temporary_name: &str, name: &str) -> Result<()> {
        match rename_with_flags(self, temporary_name, name, RenameFlags::EXCHANGE) {
            Err(error) if is_unsupported(error) => self
                .list_exchange_steps(temporary_name, name)
                .collect::<Result<()>>()
                .or_else(|error| {
                    match error {
                        Errno::EXIST => self.roll_back_exchange(temporary_name, name)?,
                        _ => self.recover_rename(temporary_name, name)?,
                    }
                    Err(error)
                }),
            result => result,
        }
    }

    /// Completes or rolls back a rename between the two names that stopped between its steps.
    pub fn recover_rename(&self, temporary_name: &str, name: &str) -> Result<()> {
        let spare_name = format_spare_name(temporary_name);
        if self.is_same_file(temporary_name, name) {
            rustix::fs::unlinkat(self, temporary_name, AtFlags::empty())?;
        }
        match [&spare_name, temporary_name, name].map(|name| self.find_inode(name)) {
            // `name` is the new file, or a save that may be based on it.
            [Some(new), Some(old), Some(_)] if new != old => {
                rustix::fs::unlinkat(self, &spare_name, AtFlags::empty())
            }
            _ => self.roll_back_exchange(temporary_name, name),
        }
    }

    fn roll_back_exchange(&self, temporary_name: &str, name: &str) -> Result<()> {
        let spare_name = format_spare_name(temporary_name);
        if self.find_inode(&spare_name).is_none() {
            return Ok(());
        }
        match self.rename_by_link(temporary_name, name) {
            // A newer save has the name, or the file never left it.
            Ok(()) | Err(Errno::EXIST | Errno::NOENT) => {}
            Err(error) => return Err(error),
        }
        match self.is_same_file(&spare_name, temporary_name) {
            true => rustix::fs::unlinkat(self, &spare_name, AtFlags::empty()),
            false => self.rename_child(&spare_name, temporary_name),
        }
    }

    pub fn has_unfinished_exchange(&self) -> bool {
        let is_spare_name = |name: &Vec<u8>| {
            name.starts_with(TEMPORARY_PREFIX.as_bytes()) && name.ends_with(SPARE_SUFFIX.as_bytes())
        };
        self.list_names()
            .is_ok_and(|names| names.iter().any(is_spare_name))
    }

    /// Each item performs one step. The first uses a link too, so that a file system without hard
    /// links fails before `name` is touched.
    fn list_exchange_steps(
        &self,
        temporary_name: &str,
        name: &str,
    ) -> impl Iterator<Item = Result<()>> {
        let spare_name = format_spare_name(temporary_name);
        (0..3).map(move |step| match step {
            0 => self.rename_by_link(temporary_name, &spare_name),
            1 => self.rename_child(name, temporary_name),
            _ => self.rename_by_link(&spare_name, name),
        })
    }

    fn rename_by_link(&self, from: &str, to: &str) -> Result<()> {
        match rustix::fs::linkat(self, from, self, to, AtFlags::empty()) {
            // A retransmitted NFS request reports a failure although the first one succeeded.
            Err(error) if !self.is_same_file(from, to) => Err(error),
            _ => rustix::fs::unlinkat(self, from, AtFlags::empty()),
        }
    }

    fn is_same_file(&self, first: &str, second: &str) -> bool {
        self.find_inode(first)
            .is_some_and(|inode| self.find_inode(second) == Some(inode))
    }

    fn find_inode(&self, name: &str) -> Option<u64> {
        let stat = rustix::fs::statat(self, name, AtFlags::SYMLINK_NOFOLLOW);
        stat.ok().map(|stat| stat.st_ino)
    }
}

fn is_unsupported(error: Errno) -> bool {
    matches!(error, Errno::INVAL | Errno::NOSYS | Errno::NOTSUP)
}

fn format_spare_name(temporary_name: &str) -> String {
    format!("{temporary_name}{SPARE_SUFFIX}")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Returns the contents of the real and the temporary name after an exchange without rename
    /// flags, in which an editor saves by rename before `save_step` and only `step_count` steps run.
    fn run_exchange(save_step: Option<usize>, step_count: usize) -> [String; 2] {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        fs::write(get_path("file"), "old").unwrap();
        fs::write(get_path("temporary"), "remote").unwrap();
        let handle = DirectoryHandle::open_root(directory.path()).unwrap();
        let mut steps = handle.list_exchange_steps("temporary", "file");
        for step in 0..=step_count {
            if save_step == Some(step) {
                fs::write(get_path("buffer"), "saved").unwrap();
                fs::rename(get_path("buffer"), get_path("file")).unwrap();
            }
            if step < step_count && steps.next().unwrap() == Err(Errno::EXIST) {
                handle.roll_back_exchange("temporary", "file").unwrap();
                break;
            }
        }
        handle.recover_rename("temporary", "file").unwrap();
        assert_eq!(handle.list_names().unwrap().len(), 2);
        ["file", "temporary"].map(|name| fs::read_to_string(get_path(name)).unwrap())
    }

    #[test]
    fn a_save_between_any_two_steps_is_kept() {
        assert_eq!(run_exchange(None, 3), ["remote", "old"]);
        assert_eq!(run_exchange(Some(0), 3), ["remote", "saved"]);
        assert_eq!(run_exchange(Some(1), 3), ["remote", "saved"]);
        assert_eq!(run_exchange(Some(2), 3), ["saved", "remote"]);
        assert_eq!(run_exchange(Some(3), 3), ["saved", "old"]);
    }

    #[test]
    fn an_interrupted_exchange_is_rolled_back() {
        for step_count in 0..3 {
            assert_eq!(run_exchange(None, step_count), ["old", "remote"]);
            for save_step in 0..=step_count.min(1) {
                assert_eq!(
                    run_exchange(Some(save_step), step_count),
                    ["saved", "remote"]
                );
            }
        }
    }

    /// On disk, this is the same as a crash between the last link and the removal of the spare name.
    #[test]
    fn a_save_after_a_crash_in_the_last_step_follows_the_exchange() {
        assert_eq!(run_exchange(Some(2), 2), ["saved", "old"]);
    }
}
