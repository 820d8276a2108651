//! File contents as the thread stores them.

use bytes::Bytes;
use cdg_delta::{FileMode, limits};

/// Larger UTF-8 files are stored as blobs, so that the splices of any edit fit in one run.
pub const MAX_TEXT_BYTES: usize = limits::MAX_RUN_BYTES / 2;

const LFS_POINTER_PREFIX: &str = "version https://git-lfs.github.com/spec/v1\n";
/// The output of these clean filters is text, but no combination of two outputs is valid: git-lfs,
/// git-annex, `openssl enc -a` as in transcrypt, PGP, age and Ansible Vault.
const INDIVISIBLE_PREFIXES: [&str; 6] = [
    LFS_POINTER_PREFIX,
    "/annex/objects/",
    "U2FsdGVkX1",
    "-----BEGIN PGP MESSAGE-----",
    "-----BEGIN AGE ENCRYPTED FILE-----",
    "$ANSIBLE_VAULT;",
];

#[derive(Clone, Debug, PartialEq)]
pub struct FileContent {
    pub mode: FileMode,
    /// For a symlink, its target.
    pub bytes: Bytes,
}

/// The new state of one path.
#[derive(Clone, Debug)]
pub struct FileChange {
    pub path: String,
    /// `None` when the file was removed.
    pub content: Option<FileContent>,
}

impl FileContent {
    /// Returns `None` for a binary file.
    pub fn as_text(&self) -> Option<&str> {
        let is_small = self.bytes.len() <= MAX_TEXT_BYTES;
        is_small.then(|| std::str::from_utf8(&self.bytes).ok())?
    }

    /// Returns `None` for content that is recorded as a blob, so that concurrent writes are not merged.
    pub fn as_mergeable_text(&self) -> Option<&str> {
        let text = self.as_text()?;
        let is_indivisible = INDIVISIBLE_PREFIXES
            .iter()
            .any(|prefix| text.starts_with(prefix));
        (!is_indivisible).then_some(text)
    }

    /// Returns the SHA-256 hash in an LFS pointer.
    pub fn parse_lfs_object_id(&self) -> Option<&str> {
        let fields = self.bytes.strip_prefix(LFS_POINTER_PREFIX.as_bytes())?;
        let mut lines = std::str::from_utf8(fields).ok()?.lines();
        let id = lines.find_map(|line| line.strip_prefix("oid sha256:"))?;
        (id.len() == 64 && id.bytes().all(|byte| byte.is_ascii_hexdigit())).then_some(id)
    }
}

/// Returns git's number for `mode`, which the capture database also uses.
pub fn encode_mode(mode: FileMode) -> u32 {
    match mode {
        FileMode::Regular => 0o100644,
        FileMode::Executable => 0o100755,
        FileMode::Symlink => 0o120000,
    }
}

/// Returns `None` for anything other than a file or a symlink, such as a submodule.
pub fn decode_mode(number: u32) -> Option<FileMode> {
    match number & 0o170000 {
        0o100000 if number & 0o100 == 0 => Some(FileMode::Regular),
        0o100000 => Some(FileMode::Executable),
        0o120000 => Some(FileMode::Symlink),
        _ => None,
    }
}
