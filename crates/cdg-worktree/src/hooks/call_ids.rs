//! Gives IDs to the calls of an agent that sends none, and finds the call that started a subagent.
//!
//! ```text
//! REPOSITORY/call-ids/SESSION/call-DIGEST    the ID of the running call with that tool and input
//! REPOSITORY/call-ids/SESSION/task-DIGEST    the ID of the running call that gave a subagent that prompt
//! ```
//!
//! The digest alone would make a repeated call one message, under the prompt of its first run.

use std::fs;
use std::path::PathBuf;

use crate::digest::compute_digest;
use crate::error::{IoContext, Result};
use crate::layout::Layout;
use crate::state_files::{create_private_directory, list_names};

const TASK_PREFIX: &str = "task-";

pub struct CallIds(PathBuf);

impl CallIds {
    pub fn locate(layout: &Layout, session: &str) -> Self {
        let directory = layout.get_repository_directory().join("call-ids");
        Self(directory.join(compute_digest(session)))
    }

    fn get_path(&self, prefix: &str, text: &str) -> PathBuf {
        self.0.join(format!("{prefix}{}", compute_digest(text)))
    }

    /// It needs no sync, because no call outlasts a power loss.
    fn write_id(&self, path: PathBuf, id: &str) -> Result<()> {
        create_private_directory(&self.0)?;
        fs::write(&path, id).add_context("write", &path)
    }

    /// Returns a new ID for the opening hook of the call with `description`, and that ID for its closing hook.
    pub fn assign_id(&self, description: &str, is_opening: bool) -> Result<String> {
        let (path, new_id) = (
            self.get_path("call-", description),
            format!("{:032x}", rand::random::<u128>()),
        );
        if is_opening {
            return self.write_id(path, &new_id).map(|()| new_id);
        }
        let known_id = fs::read_to_string(&path).ok().filter(|id| !id.is_empty());
        fs::remove_file(&path).ok();
        Ok(known_id.unwrap_or(new_id))
    }

    pub fn start_task(&self, prompt: &str, call_id: &str) -> Result<()> {
        self.write_id(self.get_path(TASK_PREFIX, prompt), call_id)
    }

    pub fn end_task(&self, prompt: &str) {
        fs::remove_file(self.get_path(TASK_PREFIX, prompt)).ok();
    }

    pub fn find_task_call(&self, prompt: &str) -> Option<String> {
        fs::read_to_string(self.get_path(TASK_PREFIX, prompt)).ok()
    }

    pub fn has_running_task(&self) -> bool {
        list_names(&self.0)
            .is_ok_and(|names| names.iter().any(|name| name.starts_with(TASK_PREFIX)))
    }

    /// Removes what the denied and interrupted calls have left.
    pub fn clear_session(&self) {
        fs::remove_dir_all(&self.0).ok();
    }
}
