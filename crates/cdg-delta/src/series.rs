//! The headers of a chunk as a table, which takes a fraction of the time of building each header.
//!
//! The runs that share one header as their *template* form a series.

use std::borrow::Cow;

use cdg_graph::{ActorId, DeltaId};

use crate::message_group::{GroupDecoder, GroupEnd};
use crate::{DecodeError, GroupedMessage, Operation, Role, RunHeader};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeriesKind {
    Message(Role),
    /// Chunks of the cause, if the template is a message.
    MessageChunks,
    /// The operation of the template.
    Other,
}

/// One run of a series, or one message group, which has the fields of its first message.
#[derive(Clone, Copy, Debug)]
pub struct RunSeries<'a> {
    /// The first delta and its parents.
    pub id: DeltaId,
    pub parents: &'a [DeltaId],
    run_length: u32,
    pub kind: SeriesKind,
    pub cause: DeltaId,
    /// The header of this run, or of an earlier one with the same actor and names: for splices, one
    /// that differs only in ID, parents and count, and for a message or its chunks, a message.
    pub template: &'a RunHeader,
    /// Below [`SeriesTable::get_template_count`].
    pub template_index: usize,
    /// Every message of a group. It is empty for a single run.
    pub messages: &'a [GroupedMessage],
}

impl<'a> RunSeries<'a> {
    #[inline]
    pub fn get_delta_count(self) -> u32 {
        self.run_length
    }

    #[inline]
    pub fn get_last_id(self) -> DeltaId {
        self.id.advance_by(self.get_delta_count() - 1)
    }

    /// Returns the header of a grouped message, then that of its chunks if it has any.
    fn list_message_headers(self, message: &GroupedMessage) -> impl Iterator<Item = RunHeader> {
        let &GroupedMessage {
            sequence,
            chunk_count,
            role,
            cause,
        } = message;
        let message = DeltaId::new(self.id.actor, sequence);
        let build_header = move |id: DeltaId, cause, operation| RunHeader {
            id,
            parents: match id == self.id {
                true => self.parents.iter().copied().collect(),
                false => DeltaId::new(id.actor, id.sequence - 1).into(),
            },
            branch: self.template.branch.clone(),
            author: self.template.author.clone(),
            cause,
            attribution: None,
            operation,
            ..*self.template
        };
        (0..=chunk_count.min(1)).map(move |index| match index {
            0 => build_header(
                message,
                cause,
                Operation::Message {
                    role,
                    external_id: None,
                },
            ),
            _ => build_header(
                message.advance_by(1),
                message,
                Operation::ExtendMessage {
                    message,
                    count: chunk_count,
                },
            ),
        })
    }

    /// Calls `visit` with the header of each run.
    pub fn visit_headers(self, mut visit: impl FnMut(RunHeader)) {
        if self.messages.is_empty() {
            visit(self.get_header().into_owned());
        }
        for message in self.messages {
            self.list_message_headers(message).for_each(&mut visit);
        }
    }

    /// Returns the header of the run that holds `delta`, which must be one of the deltas.
    pub fn find_header(self, delta: DeltaId) -> RunHeader {
        let end = self
            .messages
            .partition_point(|message| message.sequence <= delta.sequence);
        let mut headers = self.messages[..end]
            .last()
            .into_iter()
            .flat_map(|message| self.list_message_headers(message));
        headers
            .find(|header| header.contains(delta))
            .unwrap_or_else(|| self.get_header().into_owned())
    }

    /// Returns the first run's header, with the template's `time_ms`.
    #[inline]
    pub fn get_header(self) -> Cow<'a, RunHeader> {
        if self.id == self.template.id {
            return Cow::Borrowed(self.template);
        }
        let mut operation = match self.kind {
            SeriesKind::Message(role) => Operation::Message {
                role,
                external_id: None,
            },
            SeriesKind::MessageChunks => Operation::ExtendMessage {
                message: self.cause,
                count: 0,
            },
            SeriesKind::Other => self.template.operation.clone(),
        };
        operation.set_delta_count(self.run_length);
        Cow::Owned(RunHeader {
            id: self.id,
            parents: self.parents.iter().copied().collect(),
            cause: self.cause,
            operation,
            ..self.template.clone()
        })
    }
}

#[derive(Clone, Copy, Debug)]
struct Row {
    template_index: u32,
    sequence: u32,
    run_length: u32,
    kind: SeriesKind,
    cause_actor: ActorId,
    cause_sequence: u32,
    /// The range in [`SeriesTable::parents`], unless the row is the first of its template.
    parents_start: u32,
    parents_end: u32,
    /// The range in [`SeriesTable::messages`].
    messages_start: u32,
    messages_end: u32,
}

/// A list of runs and message groups.
#[derive(Clone, Debug, Default)]
pub struct SeriesTable {
    templates: Vec<RunHeader>,
    rows: Vec<Row>,
    messages: Vec<GroupedMessage>,
    pub(crate) parents: Vec<DeltaId>,
}

impl SeriesTable {
    pub(crate) fn with_capacity(row_count: usize, message_count: usize) -> Self {
        Self {
            rows: Vec::with_capacity(row_count),
            parents: Vec::with_capacity(2 * row_count),
            messages: Vec::with_capacity(message_count),
            ..Self::default()
        }
    }

    /// Extends the last row to the message group that it starts.
    pub(crate) fn read_group(
        &mut self,
        groups: &mut GroupDecoder<'_>,
    ) -> Result<GroupEnd, DecodeError> {
        let row = self.rows.last_mut().expect("a row was decoded");
        let SeriesKind::Message(role) = row.kind else {
            return Err(DecodeError::Invalid(
                "a message group does not start with a message",
            ));
        };
        let id = DeltaId::new(
            self.templates[row.template_index as usize].id.actor,
            row.sequence,
        );
        let cause = DeltaId::new(row.cause_actor, row.cause_sequence);
        row.messages_start = self.messages.len() as u32;
        let end = groups.read_group((id, role, cause), &mut self.messages)?;
        row.messages_end = self.messages.len() as u32;
        row.run_length = end.last_id.sequence + 1 - row.sequence;
        Ok(end)
    }

    /// Starts a series with the run `header`.
    pub(crate) fn push_template(&mut self, header: RunHeader) {
        let kind = match header.operation {
            Operation::Message { role, .. } => SeriesKind::Message(role),
            _ => SeriesKind::Other,
        };
        let (sequence, run_length) = (header.id.sequence, header.get_delta_count());
        self.push_row(
            self.templates.len(),
            sequence,
            run_length,
            self.parents.len(),
            (kind, header.cause),
        );
        self.templates.push(header);
    }

    /// Appends a run, whose parents are the table's from `parents_start` on.
    #[inline]
    pub(crate) fn push_row(
        &mut self,
        template_index: usize,
        sequence: u32,
        run_length: u32,
        parents_start: usize,
        (kind, cause): (SeriesKind, DeltaId),
    ) {
        self.rows.push(Row {
            template_index: template_index as u32,
            sequence,
            run_length,
            kind,
            cause_actor: cause.actor,
            cause_sequence: cause.sequence,
            parents_start: parents_start as u32,
            parents_end: self.parents.len() as u32,
            messages_start: 0,
            messages_end: 0,
        });
    }

    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.templates[..])
            + size_of_val(&self.rows[..])
            + size_of_val(&self.messages[..])
            + size_of_val(&self.parents[..])
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<RunSeries<'_>> {
        self.rows.get(index).map(|row| self.get_series(row))
    }

    /// Returns the earliest format whose decoders accept all rows.
    pub fn get_required_format(&self) -> u8 {
        let templates = self.templates.iter();
        let formats = templates.map(|header| header.operation.get_required_format());
        formats.fold(crate::BASE_FORMAT, u8::max)
    }

    pub fn get_template_count(&self) -> usize {
        self.templates.len()
    }

    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = RunSeries<'_>> + DoubleEndedIterator {
        self.rows.iter().map(|row| self.get_series(row))
    }

    #[inline]
    fn get_series(&self, row: &Row) -> RunSeries<'_> {
        let template = &self.templates[row.template_index as usize];
        RunSeries {
            id: DeltaId::new(template.id.actor, row.sequence),
            parents: if row.sequence == template.id.sequence {
                &template.parents
            } else {
                &self.parents[row.parents_start as usize..row.parents_end as usize]
            },
            run_length: row.run_length,
            kind: row.kind,
            cause: DeltaId::new(row.cause_actor, row.cause_sequence),
            template,
            template_index: row.template_index as usize,
            messages: &self.messages[row.messages_start as usize..row.messages_end as usize],
        }
    }
}

/// Makes one series of each valid header.
impl FromIterator<RunHeader> for SeriesTable {
    fn from_iter<I: IntoIterator<Item = RunHeader>>(headers: I) -> Self {
        let mut table = Self::default();
        headers
            .into_iter()
            .for_each(|header| table.push_template(header));
        table
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Certainty, Chunk, FileId, Run};

    /// Returns a run of one of two interleaved actors.
    fn create_header(index: u32, cause: DeltaId, operation: Operation) -> RunHeader {
        let [id, peer] = [index, index + 1]
            .map(|actor| DeltaId::new(ActorId((actor % 2).into()), 10 + index / 2));
        RunHeader {
            id,
            parents: DeltaId::new(peer.actor, index % 7).into(),
            branch: "main".into(),
            author: if index < 19 { "joelle" } else { "sam" }.into(),
            time_ms: 0,
            cause,
            certainty: Certainty::Exact,
            attribution: None,
            operation,
        }
    }

    fn count_templates(headers: impl Iterator<Item = RunHeader>) -> usize {
        let runs = Vec::from_iter(headers.map(Run::from));
        let table = Chunk::encode(&runs).decode_series().unwrap();
        let actual = table.iter().map(|run| run.get_header().into_owned());
        assert!(actual.eq(runs.into_iter().map(|run| run.header)));
        table.get_template_count()
    }

    #[test]
    fn interleaved_writers_share_one_template_each() {
        let create_id = |sequence| DeltaId::new(ActorId(1), sequence);
        let splices = Operation::Splices {
            file: FileId::Created(create_id(1)),
            count: 1,
        };
        let headers = (0..20).map(|index| create_header(index, create_id(0), splices.clone()));
        assert_eq!(count_templates(headers), 3);

        let headers = (0..20).map(|index| {
            let message = create_id(index / 4);
            create_header(
                index,
                message,
                match index % 4 {
                    0 | 1 => Operation::Message {
                        role: Role::Tool,
                        external_id: None,
                    },
                    _ => Operation::ExtendMessage { message, count: 1 },
                },
            )
        });
        assert_eq!(count_templates(headers), 3);
    }
}
