//! Holds the members of a large JSON object until it is printed, in an unlinked file if need be.
//!
//! JSON-RPC cannot retract a result, so no byte of one is printed before the whole read has succeeded.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;

use super::json_text::write_json_text;

const MAX_MEMORY_BYTES: u64 = 4 << 20;
/// The capacity of a pipe.
const COPY_BYTES: usize = 64 << 10;

pub struct Spool {
    directory: PathBuf,
    file: OnceLock<Option<File>>,
    byte_count: AtomicU64,
}

pub enum Member {
    InMemory(Vec<u8>),
    InFile { offset: u64, length: usize },
}

impl Spool {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            file: OnceLock::new(),
            byte_count: AtomicU64::new(0),
        }
    }

    /// On a full or read-only disk, the member stays in memory.
    pub fn add_member(&self, name: &str, text: String) -> Member {
        let mut bytes = Vec::with_capacity(name.len() + text.len() + text.len() / 8 + 8);
        write_json_text(&mut bytes, name);
        bytes.push(b':');
        write_json_text(&mut bytes, &text);
        drop(text);
        let length = bytes.len();
        let previous_bytes = self.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        if let Some(offset) = previous_bytes.checked_sub(MAX_MEMORY_BYTES)
            && let Some(file) =
                (self.file).get_or_init(|| tempfile::tempfile_in(&self.directory).ok())
            && file.write_all_at(&bytes, offset).is_ok()
        {
            return Member::InFile { offset, length };
        }
        Member::InMemory(bytes)
    }

    pub fn write_object(&self, members: &[Member], output: &mut impl Write) -> io::Result<()> {
        let mut buffer = vec![0; COPY_BYTES];
        output.write_all(b"{")?;
        for (index, member) in members.iter().enumerate() {
            if index > 0 {
                output.write_all(b",")?;
            }
            match *member {
                Member::InMemory(ref bytes) => output.write_all(bytes)?,
                Member::InFile { offset, length } => {
                    let file = self
                        .file
                        .get()
                        .and_then(Option::as_ref)
                        .expect("the member is in the file");
                    for start in (0..length).step_by(COPY_BYTES) {
                        let part = &mut buffer[..COPY_BYTES.min(length - start)];
                        file.read_exact_at(part, offset + start as u64)?;
                        output.write_all(part)?;
                    }
                }
            }
        }
        output.write_all(b"}")
    }
}

pub fn write_json(buffer: &mut Vec<u8>, value: impl Serialize) {
    serde_json::to_writer(buffer, &value).expect("results contain no map with non-string keys");
}
