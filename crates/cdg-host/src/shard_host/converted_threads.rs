//! Serves a thread of format 1 from memory while the disk is too full for its migration.
//!
//! A *converted* thread has the keys that the migration would write, and its jobs read those instead of
//! the shard. It is never written: it accepts only digests, and is unloaded when the disk has space again.

use cdg_wire::Refusal;

use super::ShardHost;
use super::events::{ConvertedThread, ThreadJobOutput};
use crate::ThreadId;
use crate::context::Context;
use crate::jobs::JobClass;
use crate::loading::read_thread;
use crate::log_reader::LogReader;
use crate::migration::migrate_in_memory;
use crate::rewrite::LogWriter;

fn convert_thread(
    log: &mut LogReader<'_>,
    mut writer: LogWriter,
    step_bytes: usize,
    unix_ms: u64,
) -> Result<Box<ConvertedThread>, Refusal> {
    let mut keys = migrate_in_memory(log, &mut writer, step_bytes)?;
    let (index, records) = read_thread(
        &mut LogReader::new(&mut keys, log.shard, &log.name),
        true,
        unix_ms,
    )?;
    Ok(Box::new(ConvertedThread {
        keys: keys.into(),
        index,
        records,
    }))
}

impl ShardHost {
    /// `id` must be loading, and wait for its next migration step.
    pub(super) fn start_conversion(&mut self, context: &Context, id: ThreadId) {
        let (thread, config) = (&mut self.threads[id], &context.config);
        let first_number = thread.items.reserve_numbers();
        let writer = LogWriter::new(thread.name.clone(), config.piece_bytes, first_number);
        let (step_bytes, unix_ms) = (config.rewrite_step_bytes, context.get_unix_ms());
        self.spawn_job(id, JobClass::Large, move |log| {
            ThreadJobOutput::Converted(convert_thread(log, writer, step_bytes, unix_ms))
        });
    }

    pub(super) fn finish_conversion(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        result: Result<Box<ConvertedThread>, Refusal>,
    ) {
        // As on a follower, the load starts no background work.
        let result = result.map(|converted| {
            self.threads[id].converted_keys = Some(converted.keys);
            self.migrations.converted.push(id);
            (converted.index, converted.records)
        });
        self.finish_load(context, id, false, result);
    }

    /// Makes the clients of the converted threads connect again, which starts their migration.
    pub(super) fn unload_converted_threads(&mut self, context: &mut Context) {
        for id in std::mem::take(&mut self.migrations.converted) {
            if self.threads.get(id).is_some() {
                let refusal = Refusal::Retry {
                    delay_ms: 0,
                    reason: "the disk has space for the migration of the thread".into(),
                };
                self.unload_thread(context, id, &refusal);
            }
        }
    }
}
