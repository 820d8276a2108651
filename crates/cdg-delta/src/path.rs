//! The rules for file paths inside a thread.

/// The longest file path.
pub const MAX_PATH_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PathError {
    #[error("path length is {0} bytes, above the limit of {MAX_PATH_BYTES}")]
    TooLong(usize),
    #[error("invalid path {path:?}: {reason}")]
    Invalid { path: String, reason: &'static str },
}

/// Checks that `path` is relative, normalized, separated by `/` and outside `.git`.
pub fn validate_path(path: &str) -> Result<(), PathError> {
    if path.len() > MAX_PATH_BYTES {
        return Err(PathError::TooLong(path.len()));
    }
    let violation = path.split('/').find_map(|component| match component {
        "" if path.is_empty() => Some("it is empty"),
        "" if path.starts_with('/') => Some("it is absolute"),
        "" => Some("it has an empty component"),
        "." | ".." => Some("it has a '.' or '..' component"),
        _ if component.eq_ignore_ascii_case(".git") => Some("it has a '.git' component"),
        _ if component.contains('\0') => Some("it contains a NUL character"),
        _ => None,
    });
    violation.map_or(Ok(()), |reason| {
        Err(PathError::Invalid {
            path: path.to_owned(),
            reason,
        })
    })
}
