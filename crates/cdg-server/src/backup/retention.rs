//! How many generations a backup directory keeps.

use std::num::NonZeroUsize;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::ServerError;
use crate::config::{read_toml_file, write_toml_file};

/// The name holds the version of the format.
const FILE_NAME: &str = "retention-1.toml";
/// A smaller requested count applies only to its own run.
const MIN_DEFAULT_KEEP_COUNT: usize = 7;

#[derive(Serialize, Deserialize)]
struct Retention {
    keep: NonZeroUsize,
}

/// Stores and returns `requested_count`, or else returns the stored one. A directory without one, as from
/// an earlier release, keeps at least its current `generation_count`.
pub(super) fn resolve_keep_count(
    directory: &Path,
    requested_count: Option<NonZeroUsize>,
    generation_count: usize,
) -> Result<usize, ServerError> {
    let path = directory.join(FILE_NAME);
    if let Some(keep) = requested_count {
        write_toml_file(&path, &Retention { keep })?;
        return Ok(keep.get());
    }
    let count = match path
        .try_exists()
        .map_err(ServerError::wrap_file("read", &path))?
    {
        true => read_toml_file::<Retention>(&path)?.keep.get(),
        false => generation_count,
    };
    Ok(count.max(MIN_DEFAULT_KEEP_COUNT))
}
