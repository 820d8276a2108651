//! Builds valid runs.

use cdg_delta::{
    BlobId, FileId, Operation, Role, Run, RunBody, RunHeader, SpliceWriter, TextRange,
};
use cdg_graph::{ActorId, DeltaId};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

pub struct Writer {
    next_id: DeltaId,
    redaction_count: u64,
    pub parent: Option<DeltaId>,
}

impl Writer {
    pub fn new(actor: u64) -> Self {
        Self {
            next_id: DeltaId::new(ActorId(actor), 0),
            redaction_count: 0,
            parent: None,
        }
    }

    /// The actor's first run must be a message, because it is the cause of the others.
    pub fn write_run(&mut self, operation: Operation, body: RunBody) -> Run {
        let header = RunHeader {
            id: self.next_id,
            parents: self.parent.into_iter().collect(),
            branch: "main".into(),
            author: "author".into(),
            time_ms: 1_700_000_000_000 + 150 * u64::from(self.next_id.sequence),
            cause: DeltaId::new(self.next_id.actor, 0),
            certainty: Default::default(),
            attribution: None,
            operation,
        };
        self.parent = Some(header.get_last_id());
        self.next_id = header.get_last_id().advance_by(1);
        Run { header, body }
    }

    pub fn write_redaction(&mut self, ranges: &[TextRange], blobs: &[BlobId]) -> Run {
        self.redaction_count += 1;
        let actor = ActorId(self.next_id.actor.0 ^ self.redaction_count << 32);
        Run::new_redaction(actor, "author".into(), 0, ranges, blobs, &[])
    }

    pub fn write_message(&mut self, text: &str) -> Run {
        self.write_run(
            Operation::Message {
                role: Role::User,
                external_id: None,
            },
            RunBody::from_text(text),
        )
    }

    /// Writes a message that barely compresses.
    pub fn write_random_message(&mut self, byte_count: usize) -> Run {
        let mut random =
            StdRng::seed_from_u64(self.next_id.actor.0 << 32 | u64::from(self.next_id.sequence));
        self.write_message(&Alphanumeric.sample_string(&mut random, byte_count))
    }

    pub fn write_keystroke(&mut self, offset: u32) -> Run {
        let mut splices = SpliceWriter::default();
        splices.push(offset, 0, "x");
        self.write_run(
            Operation::Splices {
                file: FileId::Imported([7; 16]),
                count: 1,
            },
            splices.finish(),
        )
    }
}
