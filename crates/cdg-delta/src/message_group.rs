//! Message groups: an actor's consecutive messages, each with at most one run of chunks.
//!
//! They are nine tenths of an agent's runs. A chunk stores only the first header of a group, and
//! the rest in two columns, so a reader of files handles the whole group as one row.
//!
//! ```text
//! codes  = ((1 + role + 4 * parent slot)* 0)*   for each message but the first of its group
//! counts = varint(chunk count)*                 for each message
//! ```

use cdg_graph::DeltaId;

use crate::binary::{Reader, write_varint};
use crate::run::validate_delta_count;
use crate::{Certainty, DecodeError, Operation, Role, Run, RunHeader};

/// A message of a group, and the chunks that directly follow it.
#[derive(Clone, Copy, Debug)]
pub struct GroupedMessage {
    pub sequence: u32,
    pub chunk_count: u32,
    pub role: Role,
    pub cause: DeltaId,
}

/// The messages that a code can name as a parent: the latest of each role in the chunk's groups,
/// and the parent of the latest of all. One further slot stands for no parent.
#[derive(Default)]
struct ParentSlots([Option<DeltaId>; 5]);

const NO_PARENT_SLOT: usize = 5;

impl ParentSlots {
    #[inline]
    fn add_message(&mut self, id: DeltaId, role: Role, cause: DeltaId) {
        (self.0[role as usize], self.0[4]) = (Some(id), Some(cause));
    }

    fn find_slot(&self, header: &RunHeader) -> Option<usize> {
        let find_parent = || self.0.iter().position(|&slot| slot == Some(header.cause));
        (header.cause == header.id)
            .then_some(NO_PARENT_SLOT)
            .or_else(find_parent)
    }
}

#[derive(Default)]
pub(crate) struct GroupEncoder {
    pub codes: Vec<u8>,
    pub counts: Vec<u8>,
    slots: ParentSlots,
}

/// The extent of a group.
pub(crate) struct GroupEnd {
    pub run_count: usize,
    pub last_message: DeltaId,
    pub last_id: DeltaId,
}

impl GroupEncoder {
    /// Writes the group at the start of `runs`, if the first run is a message that the second continues.
    pub fn write_group(&mut self, runs: &[Run]) -> Option<GroupEnd> {
        let first = &runs[0].header;
        let get_member = |index: usize| {
            let header = &runs.get(index)?.header;
            let is_sequential = index.checked_sub(1).is_none_or(|previous| {
                let previous_id = runs[previous].header.get_last_id();
                header.id == previous_id.advance_by(1) && header.parents[..] == [previous_id]
            });
            let is_member = header.operation.has_message_text()
                && is_sequential
                && (header.certainty, &header.attribution) == (Certainty::Exact, &None)
                && (&header.branch, &header.author) == (&first.branch, &first.author);
            is_member.then_some(header)
        };
        get_member(1)?;
        let (mut run_count, mut last_message) = (0, None);
        while let Some(header) = get_member(run_count)
            && let Operation::Message { role, .. } = header.operation
        {
            if run_count > 0 {
                let Some(slot) = self.slots.find_slot(header) else {
                    break;
                };
                self.codes.push(1 + role as u8 + 4 * slot as u8);
            }
            self.slots.add_message(header.id, role, header.cause);
            let chunk_count =
                match get_member(run_count + 1).map(|next| (next.cause, &next.operation)) {
                    Some((cause, &Operation::ExtendMessage { message, count }))
                        if [cause, message] == [header.id; 2] =>
                    {
                        count
                    }
                    _ => 0,
                };
            write_varint(&mut self.counts, chunk_count.into());
            run_count += 1 + usize::from(chunk_count > 0);
            last_message = Some(header.id);
        }
        let last_message = last_message?;
        self.codes.push(0);
        Some(GroupEnd {
            run_count,
            last_message,
            last_id: runs[run_count - 1].header.get_last_id(),
        })
    }
}

pub(crate) struct GroupDecoder<'a> {
    codes: Reader<'a>,
    counts: Reader<'a>,
    slots: ParentSlots,
}

impl<'a> GroupDecoder<'a> {
    pub fn new(codes: &'a [u8], counts: &'a [u8]) -> Self {
        Self {
            codes: Reader::new(codes),
            counts: Reader::new(counts),
            slots: ParentSlots::default(),
        }
    }

    /// Returns the number of messages that are left, if the columns are valid.
    pub fn get_message_count(&self) -> usize {
        self.codes.get_remaining().len()
    }

    /// Appends to `messages` the group that starts with the message `id`.
    #[inline]
    pub fn read_group(
        &mut self,
        (mut id, mut role, mut cause): (DeltaId, Role, DeltaId),
        messages: &mut Vec<GroupedMessage>,
    ) -> Result<GroupEnd, DecodeError> {
        let mut run_count = 0;
        loop {
            let chunk_count = self.counts.read_u32()?;
            validate_delta_count(id, chunk_count.saturating_add(1))?;
            messages.push(GroupedMessage {
                sequence: id.sequence,
                chunk_count,
                role,
                cause,
            });
            self.slots.add_message(id, role, cause);
            run_count += 1 + usize::from(chunk_count > 0);
            let last_id = id.advance_by(chunk_count);
            let Some(code) = self.codes.read_u8()?.checked_sub(1) else {
                return Ok(GroupEnd {
                    run_count,
                    last_message: id,
                    last_id,
                });
            };
            (id, role) = (last_id.advance_by(1), (code % 4).try_into()?);
            cause = match usize::from(code / 4) {
                NO_PARENT_SLOT => id,
                slot => (self.slots.0.get(slot).copied().flatten()).ok_or(DecodeError::Invalid(
                    "a grouped message names an empty parent slot",
                ))?,
            };
        }
    }

    pub fn expect_end(&self) -> Result<(), DecodeError> {
        self.codes.expect_end().and(self.counts.expect_end())
    }
}
