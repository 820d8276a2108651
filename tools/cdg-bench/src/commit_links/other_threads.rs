//! `--other-threads`: fills the project with small threads, and times `cdg search` over them.

use anyhow::{Result, ensure};
use cdg_client::sync::ServerConfig;
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Writer};
use cdg_delta::{FileMode, Role, Run};
use cdg_graph::ActorId;
use cdg_wire::ThreadName;
use rayon::prelude::*;
use serde_json::{Value, json};

use super::checkout::Checkout;
use crate::digest::compute_hash;
use crate::fleet::upload_threads;
use crate::report::{Distribution, measure_time};
use crate::workload::{Generator, SizeArguments};

const UPLOADER_COUNT: usize = 8;
const PROMPT_WORD_COUNT: usize = 20;
const FILE_LINE_COUNT: usize = 8;
const VOCABULARY_SIZE: usize = 50_000;
const QUERY_COUNT: usize = 100;
const START_TIME_MS: u64 = 1_700_000_000_000;

/// Returns an index below `count`, by Zipf's law.
fn draw_rank(seed: (usize, &str, usize), count: usize) -> usize {
    let fraction = (compute_hash(seed) >> 40) as f64 / (1 << 24) as f64;
    (count as f64 + 1.0).powf(fraction) as usize - 1
}

/// Each thread has one prompt, and writes some lines of one of `files`, so blame must rule it out.
pub struct OtherThreads<'a> {
    pub thread_count: usize,
    /// Paths, each with at least one line.
    pub files: Vec<(&'a str, Vec<&'a str>)>,
}

fn get_word(index: usize, position: usize) -> String {
    format!("w{}", draw_rank((index, "word", position), VOCABULARY_SIZE))
}

impl OtherThreads<'_> {
    fn get_file(&self, index: usize) -> &(&str, Vec<&str>) {
        &self.files[draw_rank((index, "file", 0), self.files.len())]
    }

    fn create_thread(&self, index: usize) -> Result<(ThreadName, Vec<Run>)> {
        let words =
            Vec::from_iter((0..PROMPT_WORD_COUNT).map(|position| get_word(index, position)));
        let (path, lines) = self.get_file(index);
        let shared_line = lines[compute_hash(index) as usize % lines.len()];
        let own_lines = (1..FILE_LINE_COUNT).map(|line| format!("{} = {index}\n", words[line]));
        let mut document = Document::<MemorySource>::default();
        let mut writer = Writer::new(ActorId(compute_hash(index)), "bench", MAIN_BRANCH);
        let time_ms = START_TIME_MS + 1000 * index as u64;
        let mut transaction = document.begin_transaction(&mut writer, None, time_ms)?;
        let prompt = transaction.append_message(Role::User, &words.join(" "), None, None)?;
        transaction.set_cause(Some(prompt), false)?;
        transaction.create_file(
            path,
            &(String::from_iter(own_lines) + shared_line),
            FileMode::Regular,
        )?;
        Ok((
            format!("replay/other-{index}").parse()?,
            transaction.finish().runs,
        ))
    }

    pub fn upload_threads(&self, config: &ServerConfig) -> Result<()> {
        ensure!(
            !self.files.is_empty(),
            "--other-threads needs commits that change a text file"
        );
        let generator = Generator::new(
            SizeArguments {
                seed: 1,
                scale: 1.0,
            }
            .into(),
        )?;
        (0..UPLOADER_COUNT)
            .into_par_iter()
            .try_for_each(|uploader| {
                let indexes = (uploader..self.thread_count).step_by(UPLOADER_COUNT);
                upload_threads(
                    config,
                    &generator,
                    indexes.map(|index| self.create_thread(index)),
                )
            })
    }

    /// Checks that the first result of each search is the latest thread that matches.
    pub fn measure_searches(&self, checkout: &Checkout) -> Result<Value> {
        let measure_search = |query: usize, word_count: usize, has_path: bool| {
            let index = compute_hash(query) as usize % self.thread_count;
            let words = Vec::from_iter((0..word_count).map(|position| get_word(index, position)));
            let (path, _) = self.get_file(index);
            let mut arguments = vec!["search", "--prefix=replay/", "--author=bench"];
            arguments.extend(words.iter().map(String::as_str));
            arguments.extend(["--path", path].into_iter().filter(|_| has_path));
            let (output, time_ms) = measure_time(|| checkout.run_cdg(&arguments))?;
            let latest = (index..self.thread_count).rfind(|&other| {
                let has_word = |word| {
                    (0..PROMPT_WORD_COUNT).any(|position| &get_word(other, position) == word)
                };
                (!has_path || self.get_file(other).0 == *path) && words.iter().all(has_word)
            });
            let expected = format!("replay/other-{}", latest.unwrap_or(index));
            ensure!(
                output["prompts"][0]["thread"] == expected,
                "{arguments:?} did not find {expected} first"
            );
            Ok(time_ms)
        };
        let measure_searches = |word_count, has_path| -> Result<Distribution> {
            (0..QUERY_COUNT)
                .map(|query| measure_search(query, word_count, has_path))
                .collect()
        };
        Ok(json!({
            "no_word": measure_searches(0, false)?,
            "one_word": measure_searches(1, false)?,
            "two_words_and_path": measure_searches(2, true)?,
        }))
    }
}
