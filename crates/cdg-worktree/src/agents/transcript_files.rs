//! Finds an agent's recent transcripts, and reads their first records.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde_json::Value;

use crate::state_files::list_names;

const MAX_HEADER_BYTES: u64 = 1 << 20;

pub fn get_modification_time(path: &Path) -> Option<SystemTime> {
    path.metadata().ok()?.modified().ok()
}

/// Lists the transcripts that were written after `start_time`, newest first.
pub fn list_transcripts(directory: &Path, start_time: SystemTime) -> Vec<PathBuf> {
    let names = list_names(directory).unwrap_or_default().into_iter();
    let mut paths = Vec::from_iter(
        (names.filter(|name| name.ends_with(".jsonl")))
            .map(|name| directory.join(name))
            .filter(|path| get_modification_time(path) > Some(start_time)),
    );
    paths.sort_by_cached_key(|path| std::cmp::Reverse(get_modification_time(path)));
    paths
}

/// Lists the valid records in the first `MAX_HEADER_BYTES` of the transcript at `path`.
pub fn read_first_records(path: &Path) -> impl Iterator<Item = Value> {
    let file = File::open(path).into_iter();
    file.flat_map(|file| BufReader::new(file.take(MAX_HEADER_BYTES)).lines())
        .map_while(|line| line.ok())
        .filter_map(|line| line.parse().ok())
}

/// Lists the records at the end of a transcript, newest first. An unreadable one has none.
pub fn list_last_records(path: &Path) -> impl Iterator<Item = serde_json::Value> {
    const MAX_TAIL_BYTES: u64 = 1 << 20;
    let read_tail = || -> std::io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        file.seek(SeekFrom::Start(
            file.metadata()?.len().saturating_sub(MAX_TAIL_BYTES),
        ))?;
        file.read_to_end(&mut bytes).map(|_| bytes)
    };
    let mut bytes = read_tail().unwrap_or_default();
    let read_last_line = move || {
        let start = bytes.iter().rposition(|&byte| byte == b'\n').unwrap_or(0);
        (!bytes.is_empty()).then(|| bytes.split_off(start))
    };
    std::iter::from_fn(read_last_line).filter_map(|line| serde_json::from_slice(&line).ok())
}
