//! Random writes in the form that the checker needs.
//!
//! Each write names its parents and its cause. Each inserted character and each message text is
//! unique in its thread, so it identifies a write even if the response is lost.

use std::sync::atomic::Ordering;

use anyhow::Result;
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::replica::Replica;
use crate::history::list_file_texts;

const MIN_FILE_COUNT: usize = 2;
/// Above this length, deletions outweigh insertions.
const TARGET_FILE_LENGTH: usize = 60;
const FIRST_CHARACTER: u32 = 0x700;
const SURROGATES: std::ops::Range<u32> = 0xd800..0xe000;

pub(super) fn generate_text(random: &mut StdRng, length: usize) -> String {
    Alphanumeric.sample_string(random, length)
}

impl Replica<'_> {
    pub fn prepare_message(&mut self, text: &str) -> Result<Value> {
        Ok(json!({"role": "user", "text": text, "version": self.get_head()?}))
    }

    pub fn append_message(&mut self, text: &str) -> Result<Value> {
        let params = self.prepare_message(text)?;
        let message = self.call("append_message", params)?["message"].take();
        self.thread.messages.lock().push(message.clone());
        Ok(self.cause.insert(message).clone())
    }

    pub fn get_or_create_cause(&mut self, random: &mut StdRng) -> Result<Value> {
        match &self.cause {
            Some(cause) => Ok(cause.clone()),
            None => self.append_message(&generate_text(random, 12)),
        }
    }

    /// Returns the path and the length of each file.
    pub fn read_files(&mut self, version: &Value) -> Result<Vec<(String, usize)>> {
        let result = self.call("read_files", json!({"version": version}))?;
        let files = list_file_texts(&result).into_iter();
        Ok(files
            .map(|(path, text)| (path.to_owned(), text.chars().count()))
            .collect())
    }

    /// Returns the parameters that name a random file at `version` or at the head, and its length.
    fn choose_file(
        &mut self,
        random: &mut StdRng,
        version: Option<Value>,
    ) -> Result<(Value, usize)> {
        let cause = self.get_or_create_cause(random)?;
        let mut version = version.map_or_else(|| self.get_head(), Ok)?;
        let mut files = self.read_files(&version)?;
        if files.len() < MIN_FILE_COUNT {
            let params = json!({"path": generate_text(random, 8), "text": "", "cause": cause, "version": version});
            version = self.call("create_file", params)?["version"].take();
            files = self.read_files(&version)?;
        }
        let (path, length) = files
            .choose(random)
            .ok_or_else(|| anyhow::anyhow!("version {version} has no file"))?;
        // This records the origin of each character before any client deletes it.
        self.call("blame_file", json!({"path": path, "version": version}))?;
        Ok((
            json!({"path": path, "cause": cause, "version": version}),
            *length,
        ))
    }

    /// Returns `edit_file` parameters that mix consecutive typing with replacements.
    pub fn prepare_edit(&mut self, random: &mut StdRng, version: Option<Value>) -> Result<Value> {
        let (mut params, mut length) = self.choose_file(random, version)?;
        let mut offset = [0, length, random.random_range(0..=length)][random.random_range(0..3)];
        let mut splices = Vec::new();
        for _ in 0..random.random_range(1..8) {
            let mut delete_count = 0;
            if random.random_bool(0.3) {
                offset = random.random_range(0..=length);
                let max_delete_count = if length > TARGET_FILE_LENGTH { 30 } else { 3 };
                delete_count = random.random_range(0..=max_delete_count.min(length - offset));
            }
            let insert_count = if random.random_bool(0.8) { 1 } else { 3 };
            let text: String = (0..insert_count).map(|_| self.create_character()).collect();
            splices.push(json!([offset, delete_count, text]));
            offset += insert_count;
            length = length + insert_count - delete_count;
        }
        params["splices"] = splices.into();
        Ok(params)
    }

    /// Saves a random edit, either atomically or with one call for each splice.
    pub fn edit_file(&mut self, random: &mut StdRng, version: Option<Value>) -> Result<()> {
        let mut params = self.prepare_edit(random, version)?;
        let splices: Vec<Value> = serde_json::from_value(params["splices"].take())?;
        for batch in splices.chunks(if random.random() { 1 } else { splices.len() }) {
            params["splices"] = batch.into();
            params["version"] = self.call("edit_file", params.clone())?["version"].take();
        }
        Ok(())
    }

    pub fn rename_file(&mut self, random: &mut StdRng) -> Result<()> {
        let (mut params, _) = self.choose_file(random, None)?;
        params["to"] = generate_text(random, 8).into();
        self.call("rename_file", params).map(drop)
    }

    pub fn add_comment(&mut self, random: &mut StdRng) -> Result<()> {
        let (mut params, length) = self.choose_file(random, None)?;
        let offset = random.random_range(0..=length);
        params["offset"] = offset.into();
        params["length"] = random.random_range(0..=length - offset).into();
        params["text"] = generate_text(random, 12).into();
        self.call("add_comment", params).map(drop)
    }

    fn create_character(&self) -> char {
        let mut code =
            FIRST_CHARACTER + self.thread.character_count.fetch_add(1, Ordering::Relaxed);
        if code >= SURROGATES.start {
            code += SURROGATES.end - SURROGATES.start;
        }
        char::from_u32(code).expect("the thread has used every Unicode scalar value")
    }
}
