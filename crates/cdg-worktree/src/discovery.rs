//! Finds the working directory of a path, and migrates or registers it.

use std::path::Path;

use crate::capture::Capture;
use crate::digest::compute_digest;
use crate::disk::STATE_DIRECTORY_NAME;
use crate::error::{Error, Result};
use crate::json::write_json_file;
use crate::layout::{Directory, Layout, MEMBERSHIP_FILE_NAME, acquire_setup_lease, resolve_path};
use crate::migration::{load_read_only_layout, migrate_directory};

impl Layout {
    /// Finds the working directory that contains `start`.
    pub fn discover(start: &Path) -> Result<Self> {
        let start = resolve_path(start)?;
        for root in start.ancestors() {
            // The end of an interrupted migration may register a nested worktree that has `start`.
            if migrate_directory(root)? && root != start {
                return Self::discover(&start);
            }
            if let Some(layout) = Self::load(root)? {
                return Ok(layout);
            }
        }
        Err(Error::NotInitialized(start))
    }

    /// Loads the working directory whose root is exactly `root`.
    pub(crate) fn load(root: &Path) -> Result<Option<Self>> {
        migrate_directory(root)?;
        let Some(directory) = Directory::find(root)? else {
            return load_read_only_layout(root);
        };
        let layout = match directory.load_layout(&directory.get_state_directory())? {
            None => directory.restore_pruned_thread()?,
            layout => layout,
        };
        let Some(layout) = layout else {
            return Ok(None);
        };
        match Directory::locate(&directory.repository_directory, &directory.id)? {
            Some(known) if known == directory => {}
            None => directory.register().and_then(|()| layout.activate())?,
            // A copy: two directories with one state would record each other's edits as reverted.
            Some(known) => {
                let id = compute_digest(&format!("{} {}", directory.id, root.display()));
                let copy = Directory { id, ..directory };
                let _lease = acquire_setup_lease(&copy.repository_directory)?;
                copy.save_links(&root.join(STATE_DIRECTORY_NAME))?;
                let original = layout.membership;
                let mut layout = copy.join_thread(layout.thread, &original.first_branch, None)?;
                layout.membership.original_id = Some(original.id);
                write_json_file(
                    &layout.get_thread_directory().join(MEMBERSHIP_FILE_NAME),
                    &layout.membership,
                )?;
                if let Some(original) = known.load_layout(&known.get_state_directory())? {
                    Capture::open(layout.clone())?.inherit_as_copy(&Capture::open(original)?)?;
                }
                layout.activate()?;
                return Ok(Some(layout));
            }
        }
        Ok(Some(layout))
    }
}
