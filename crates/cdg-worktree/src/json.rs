//! JSON encoding of configuration files and database values.

use std::borrow::Cow;
use std::io::ErrorKind;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Error, IoContext, Result};
use crate::state_files::replace_file;

pub fn decode_json<'a, T: Deserialize<'a>>(bytes: &'a [u8], name: impl ToString) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|source| Error::Json {
        name: name.to_string(),
        source,
    })
}

/// JavaScript writes half of a surrogate pair when it truncates a string, which is not Unicode.
pub fn replace_lone_surrogates(input: &[u8]) -> Cow<'_, [u8]> {
    let pattern = r"(?i-u)(\\\\|\\ud[89ab]..\\ud[c-f]..)|\\ud[89a-f]..";
    let regex = regex::bytes::Regex::new(pattern).expect("the pattern is valid");
    regex.replace_all(input, |captures: &regex::bytes::Captures<'_>| {
        captures
            .get(1)
            .map_or(&br"\ufffd"[..], |valid| valid.as_bytes())
            .to_vec()
    })
}

pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every map key is a string")
}

/// Returns `None` if there is no file at `path`.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    match std::fs::read(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => decode_json(&result.add_context("read", path)?, path.display()).map(Some),
    }
}

/// Replaces the file at `path` atomically and durably.
pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value).map_err(std::io::Error::from);
    replace_file(path, (text.add_context("write", path)? + "\n").as_bytes())
}
