//! An agent's conversation in the `mixed` profile, with the sizes of real transcripts.

use cdg_delta::{FileId, Operation, Role, SpliceWriter};
use cdg_graph::DeltaId;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

use super::ActorLog;
use super::actor_log::draw_size;
use super::text::{CODE, PROSE, TOOL_INPUT, TextGenerator};

/// How often each event occurs in 50,000 deltas.
const EVENT_COUNTS: [(Event, u32); 6] = [
    (Event::Prompt, 330),
    (Event::Reply, 1_100),
    (Event::OtherCall, 2_372),
    (Event::Edit, 340),
    (Event::NewFile, 42),
    (Event::Rewrite, 6),
];
const EXTERNAL_ID_LENGTH: usize = 24;

#[derive(Clone, Copy)]
enum Event {
    Prompt,
    Reply,
    OtherCall,
    Edit,
    NewFile,
    Rewrite,
}

pub struct Conversation {
    random: SmallRng,
    prose: TextGenerator,
    code: TextGenerator,
    tool_input: TextGenerator,
    prompt: Option<DeltaId>,
    /// The latest prompt or reply.
    call_parent: Option<DeltaId>,
}

impl Conversation {
    pub fn new(seed: u64) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            prose: TextGenerator::new(PROSE),
            code: TextGenerator::new(CODE),
            tool_input: TextGenerator::new(TOOL_INPUT),
            prompt: None,
            call_parent: None,
        }
    }

    /// Adds events up to the next change of `file`, which has `length` characters, or until the
    /// log has `end_count` deltas.
    pub fn add_events(
        &mut self,
        log: &mut ActorLog,
        file: FileId,
        length: &mut u32,
        end_count: u32,
    ) {
        while log.get_delta_count() < end_count {
            let (event, _) = EVENT_COUNTS
                .choose_weighted(&mut self.random, |(_, count)| *count)
                .expect("the counts are positive");
            // A change needs a call, a splice, and for a new file its creation.
            let can_change_file = end_count - log.get_delta_count() >= 3;
            match event {
                Event::Prompt => {
                    self.prompt = Some(self.add_prose(log, Role::User, None, 12.0, end_count));
                    self.call_parent = self.prompt;
                }
                Event::Reply => {
                    self.call_parent =
                        Some(self.add_prose(log, Role::Assistant, self.prompt, 5.0, end_count))
                }
                Event::NewFile if can_change_file => {
                    let byte_count = draw_size(2_600.0, 3_800.0, &mut self.random);
                    let code = self.add_call(log, byte_count, end_count - 2);
                    log.create_file(
                        &format!("src/new_{:016x}.rs", self.random.next_u64()),
                        &code,
                    );
                }
                Event::Edit if can_change_file => {
                    let splice_count = draw_size(2.0, 4.8, &mut self.random);
                    let byte_count = draw_size(107.0, 431.0, &mut self.random);
                    return self.add_edit(log, file, length, (splice_count, byte_count), end_count);
                }
                Event::Rewrite if can_change_file => {
                    return self.add_edit(log, file, length, (55, 3_000), end_count);
                }
                _ => drop(self.add_call(log, 0, end_count)),
            }
        }
    }

    pub fn add_comment(&mut self, log: &mut ActorLog, file: FileId, file_length: u32) {
        let offset = self.random.random_range(0..=file_length);
        let length = (file_length - offset).min(80);
        log.add_operation(
            Operation::Comment {
                file,
                offset,
                length,
            },
            self.prose.draw_line(&mut self.random),
        );
    }

    fn add_prose(
        &mut self,
        log: &mut ActorLog,
        role: Role,
        parent: Option<DeltaId>,
        mean_line_count: f64,
        end_count: u32,
    ) -> DeltaId {
        let text = draw_lines(&mut self.prose, mean_line_count, &mut self.random);
        log.stream_message(role, parent, None, &text, end_count)
    }

    /// Adds a call whose input ends with `code_bytes` of new code, and returns that code.
    fn add_call(&mut self, log: &mut ActorLog, code_bytes: u32, end_count: u32) -> String {
        let code = self
            .code
            .draw_text(code_bytes as usize, &mut self.random)
            .to_owned();
        let input = draw_lines(&mut self.tool_input, 11.0, &mut self.random) + code.as_str();
        let external_id = Alphanumeric.sample_string(&mut self.random, EXTERNAL_ID_LENGTH);
        log.stream_message(
            Role::Tool,
            self.call_parent,
            Some(&external_id),
            &input,
            end_count,
        );
        code
    }

    /// Adds a call and one save of its splices, which are at ascending offsets in one region.
    fn add_edit(
        &mut self,
        log: &mut ActorLog,
        file: FileId,
        length: &mut u32,
        (splice_count, byte_count): (u32, u32),
        end_count: u32,
    ) {
        let splice_count = splice_count.min(end_count - log.get_delta_count() - 1);
        let code = self.add_call(log, byte_count.max(splice_count), end_count - splice_count);
        let (mut splices, mut remaining_code) = (SpliceWriter::default(), &code[..]);
        let mut offset = self.random.random_range(0..=*length);
        for remaining_count in (1..=splice_count).rev() {
            let mean_count = remaining_code.len() as u32 / remaining_count;
            let insert_count = match remaining_count {
                1 => mean_count,
                _ => self.random.random_range(1..2 * mean_count),
            };
            let delete_count = self
                .random
                .random_range(0..=insert_count)
                .min(*length - offset);
            let text;
            (text, remaining_code) = remaining_code.split_at(insert_count as usize);
            splices.push(offset, delete_count, text);
            *length = *length - delete_count + insert_count;
            offset = (offset + insert_count + self.random.random_range(1..200)) % (*length + 1);
        }
        log.add_splices(file, splices);
    }
}

fn draw_lines(generator: &mut TextGenerator, mean_count: f64, random: &mut SmallRng) -> String {
    let mut text = String::new();
    for _ in 0..draw_size(mean_count / 2.0, mean_count, random) {
        text.push_str(generator.draw_line(random));
    }
    text
}

#[cfg(test)]
mod tests {
    use cdg_delta::binary::write_compressed;
    use cdg_graph::{ActorId, Frontier};

    use super::*;

    #[test]
    fn text_has_the_size_and_compression_ratio_of_real_transcripts() {
        const BACKLOG_COUNT: u32 = 4;
        let (mut conversation, mut length) = (Conversation::new(1), 0);
        let mut log = ActorLog::new(ActorId(1), Frontier::default(), "main");
        while log.get_delta_count() < BACKLOG_COUNT * 50_000 {
            conversation.add_events(
                &mut log,
                FileId::Imported([0; 16]),
                &mut length,
                BACKLOG_COUNT * 50_000,
            );
        }
        let (mut texts, mut text_index) = (<[String; 3]>::default(), 0);
        for run in log.take_runs() {
            text_index = match run.header.operation {
                Operation::Message { role, .. } => usize::from(role == Role::Tool),
                Operation::Splices { .. } => 2,
                _ => text_index,
            };
            texts[text_index].push_str(run.body.get_text());
        }
        let measure_text = |text: String| {
            let mut compressed = Vec::new();
            for block in text.as_bytes().chunks(512 << 10) {
                write_compressed(&mut compressed, block, 9);
            }
            [
                text.len() as f64 / f64::from(BACKLOG_COUNT),
                text.len() as f64 / compressed.len() as f64,
            ]
        };
        let (actual, expected) = (
            texts.map(measure_text).concat(),
            [763e3, 3.3, 1_739e3, 5.7, 320e3, 4.2],
        );
        let is_close = |(actual, expected): (&f64, f64)| (actual / expected - 1.0).abs() < 0.1;
        assert!(
            actual.iter().zip(expected).all(is_close),
            "{actual:?}, expected {expected:?}"
        );
        eprintln!("{actual:?}");
    }
}
