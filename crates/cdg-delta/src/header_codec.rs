//! Run headers, encoded as differences from what encoder and decoder both remember.
//!
//! ```text
//! header  = flags [id] [count id*] [branch author] [cause] [attribution] operation
//! id      = varint(actor number) [8-byte actor ID, if the number is new] signed(sequence change)
//! attribution = count id* (0 | 1 + certainty, optional(thread) file id offset id bytes(author))
//! ```
//!
//! Times and external IDs belong to the transcript, so their containers encode them.
//!
//! A field without its flag repeats the actor's previous run, or the previous run of any actor if
//! this is the actor's first. Without `HAS_OPERATION`, the operation is just a splice count.

use std::sync::Arc;

use cdg_graph::{ActorId, DeltaId, Frontier};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::binary::{Reader, write_bytes, write_optional_str, write_signed, write_varint};
use crate::limits::{
    MAX_CANDIDATE_COUNT, MAX_PARENT_COUNT, MAX_REDACTED_RANGE_COUNT, MAX_REFERENCE_COUNT,
    check_limit,
};
use crate::message_group::{GroupDecoder, GroupEncoder, GroupEnd};
use crate::run::validate_delta_count;
use crate::{
    Attribution, BlobId, BlobRange, CharacterId, ConflictRecord, DecodeError, FileId, GitRecord,
    Operation, Origin, Revival, Run, RunHeader, SeriesKind, SeriesTable, TextRange,
};

/// Without it, the ID follows the last delta of the previous run.
const HAS_ID: u8 = 1;
/// Without it, the only parent is the actor's previous delta.
const HAS_PARENTS: u8 = 2;
const HAS_NAMES: u8 = 4;
const HAS_CAUSE: u8 = 8;
const HAS_OPERATION: u8 = 16;
/// The two bits from here hold the certainty.
const CERTAINTY_SHIFT: u8 = 5;
/// In place of a certainty: the cause is exact, and the message starts a group.
const STARTS_GROUP: u8 = 3 << CERTAINTY_SHIFT;
const HAS_ATTRIBUTION: u8 = 128;

/// Both sides clear their context before a run when it has more actors, which bounds the memory
/// of a connection.
const MAX_CONTEXT_ACTOR_COUNT: usize = 4096;

const OMITTED_FIELD: DecodeError =
    DecodeError::Invalid("run header omits a field that has no previous value");

/// The fields that a run may repeat from an earlier one.
#[derive(Clone, Default)]
struct Defaults {
    names: Option<(Arc<str>, Arc<str>)>,
    cause: Option<DeltaId>,
    file: Option<FileId>,
}

#[derive(Clone)]
struct ActorContext {
    /// The most recently mentioned delta.
    last_id: DeltaId,
    defaults: Defaults,
    /// While decoding a table whose last row of this actor has splices without an attribution: the
    /// index, the sequence number and the certainty flags of that row's template.
    template: Option<(u32, u32, u8)>,
    /// Likewise for a message with the actor's current names, an exact cause and no attribution.
    message_template: Option<(u32, u32)>,
}

#[derive(Clone, Default)]
struct Context {
    actors: Vec<ActorContext>,
    /// The actor number and the next ID of the previous run.
    previous: Option<(usize, DeltaId)>,
    /// The time of the previous run, which only headers of format 1 refer to.
    time_ms: u64,
}

impl Context {
    fn add_actor(&mut self, actor: ActorId) {
        self.actors.push(ActorContext {
            last_id: DeltaId::new(actor, 0),
            defaults: Defaults::default(),
            template: None,
            message_template: None,
        });
    }

    fn take_defaults(&mut self, actor_number: usize) -> Defaults {
        match self.previous {
            Some((previous, _)) if self.actors[actor_number].defaults.names.is_none() => {
                self.actors[previous].defaults.clone()
            }
            _ => std::mem::take(&mut self.actors[actor_number].defaults),
        }
    }

    fn finish_header(&mut self, actor_number: usize, mut defaults: Defaults, header: &RunHeader) {
        defaults.cause = Some(header.cause);
        if let Operation::Splices { file, .. } = header.operation {
            defaults.file = Some(file);
        }
        let actor = &mut self.actors[actor_number];
        (actor.last_id, actor.defaults, actor.template) = (header.get_last_id(), defaults, None);
        self.previous = Some((actor_number, header.get_last_id().advance_by(1)));
        self.time_ms = header.time_ms;
    }

    /// Continues after the group that the previous run started.
    fn finish_group(&mut self, end: &GroupEnd) {
        let (actor_number, next_id) = self.previous.as_mut().expect("a run started the group");
        *next_id = end.last_id.advance_by(1);
        let actor = &mut self.actors[*actor_number];
        (actor.last_id, actor.defaults.cause) = (end.last_id, Some(end.last_message));
    }
}

fn get_default_parents(id: DeltaId) -> Frontier {
    id.sequence
        .checked_sub(1)
        .map(|sequence| DeltaId::new(id.actor, sequence).into())
        .unwrap_or_default()
}

#[derive(Clone, Default)]
pub(crate) struct HeaderEncoder {
    context: Context,
    actor_numbers: FxHashMap<ActorId, usize>,
}

impl HeaderEncoder {
    /// Writes the first of `runs`, or the message group that it starts. Returns the number of runs.
    pub fn write_row(
        &mut self,
        output: &mut Vec<u8>,
        groups: &mut GroupEncoder,
        runs: &[Run],
    ) -> usize {
        let flags_index = output.len();
        self.write_header(output, &runs[0].header);
        groups.write_group(runs).map_or(1, |end| {
            output[flags_index] |= STARTS_GROUP;
            self.context.finish_group(&end);
            end.run_count
        })
    }

    pub fn write_header(&mut self, output: &mut Vec<u8>, header: &RunHeader) {
        if self.context.actors.len() > MAX_CONTEXT_ACTOR_COUNT {
            *self = Self::default();
        }
        let flags_index = output.len();
        output.push((header.certainty as u8) << CERTAINTY_SHIFT);
        let actor_number = match self.context.previous {
            Some((actor_number, next_id)) if next_id == header.id => actor_number,
            _ => {
                output[flags_index] |= HAS_ID;
                self.write_id(output, header.id)
            }
        };
        if header.parents != get_default_parents(header.id) {
            output[flags_index] |= HAS_PARENTS;
            write_varint(output, header.parents.len() as u64);
            for &parent in header.parents.iter() {
                self.write_id(output, parent);
            }
        }
        let mut defaults = self.context.take_defaults(actor_number);
        if defaults
            .names
            .as_ref()
            .is_none_or(|(branch, author)| *branch != header.branch || *author != header.author)
        {
            output[flags_index] |= HAS_NAMES;
            write_bytes(output, header.branch.as_bytes());
            write_bytes(output, header.author.as_bytes());
            defaults.names = Some((header.branch.clone(), header.author.clone()));
        }
        if defaults.cause != Some(header.cause) {
            output[flags_index] |= HAS_CAUSE;
            self.write_id(output, header.cause);
        }
        if let Some(attribution) = &header.attribution {
            output[flags_index] |= HAS_ATTRIBUTION;
            self.write_attribution(output, attribution);
        }
        match header.operation {
            Operation::Splices { file, count } if defaults.file == Some(file) => {
                write_varint(output, count.into())
            }
            _ => {
                output[flags_index] |= HAS_OPERATION;
                self.write_operation(output, &header.operation);
            }
        }
        self.context.finish_header(actor_number, defaults, header);
    }

    /// Returns the actor's number.
    fn write_id(&mut self, output: &mut Vec<u8>, id: DeltaId) -> usize {
        let actor_count = self.context.actors.len();
        let actor_number = *self.actor_numbers.entry(id.actor).or_insert(actor_count);
        write_varint(output, actor_number as u64);
        if actor_number == actor_count {
            output.extend_from_slice(&id.actor.0.to_le_bytes());
            self.context.add_actor(id.actor);
        }
        let last_id = std::mem::replace(&mut self.context.actors[actor_number].last_id, id);
        write_signed(output, i64::from(id.sequence) - i64::from(last_id.sequence));
        actor_number
    }

    fn write_attribution(&mut self, output: &mut Vec<u8>, attribution: &Attribution) {
        write_varint(output, attribution.candidates.len() as u64);
        for &candidate in &attribution.candidates {
            self.write_id(output, candidate);
        }
        let Some(origin) = &attribution.origin else {
            return output.push(0);
        };
        output.push(1 + origin.certainty as u8);
        write_optional_str(output, origin.thread.as_deref());
        self.write_file(output, Some(origin.file));
        self.write_id(output, origin.character.delta);
        write_varint(output, origin.character.offset.into());
        self.write_id(output, origin.message);
        write_bytes(output, origin.author.as_bytes());
    }

    /// Writes the tag 0 for no file, 1 for a created one or 2 for an imported one, and its ID.
    fn write_file(&mut self, output: &mut Vec<u8>, file: Option<FileId>) {
        match file {
            None => output.push(0),
            Some(FileId::Created(id)) => {
                output.push(1);
                self.write_id(output, id);
            }
            Some(FileId::Imported(hash)) => {
                output.push(2);
                output.extend_from_slice(&hash);
            }
        }
    }

    /// Writes the operation's file, its tag and its fields.
    fn write_operation(&mut self, output: &mut Vec<u8>, operation: &Operation) {
        self.write_file(output, operation.get_file());
        match operation {
            Operation::Splices { count, .. } => {
                output.push(0);
                write_varint(output, (*count).into());
            }
            Operation::CreateFile { path, mode, blob } => {
                output.extend([1, *mode as u8]);
                write_bytes(output, path.as_bytes());
                write_blobs(output, blob.as_slice());
            }
            Operation::RenameFile { path, .. } => {
                output.push(2);
                write_bytes(output, path.as_bytes());
            }
            Operation::SetMode { mode, .. } => output.extend([3, *mode as u8]),
            Operation::SetBlob { blob, .. } => {
                output.push(4);
                write_blobs(output, blob.as_slice());
            }
            Operation::RemoveFile { .. } => output.push(5),
            Operation::Import { commit, manifest } => {
                output.push(6);
                write_bytes(output, commit.as_bytes());
                write_blobs(output, manifest);
            }
            Operation::Message { role, .. } => output.extend([7, *role as u8]),
            Operation::ExtendMessage { message, count } => {
                output.push(8);
                self.write_id(output, *message);
                write_varint(output, (*count).into());
            }
            Operation::Comment { offset, length, .. } => {
                output.push(9);
                write_varint(output, (*offset).into());
                write_varint(output, (*length).into());
            }
            Operation::Fork => output.push(10),
            Operation::Merge { source_branch } => {
                output.push(11);
                write_bytes(output, source_branch.as_bytes());
            }
            Operation::Resolve { .. } => output.push(12),
            Operation::Redact {
                ranges,
                blobs,
                blob_ranges,
            } => {
                output.push(13);
                write_varint(output, ranges.len() as u64);
                for range in ranges {
                    self.write_id(output, range.delta);
                    write_varint(output, range.offset.into());
                    write_varint(output, range.length.into());
                }
                write_blobs(output, blobs);
                write_varint(output, blob_ranges.len() as u64);
                for range in blob_ranges {
                    output.extend(range.blob.0);
                    output.push(range.is_text.into());
                    write_varint(output, range.offset.into());
                    write_varint(output, range.length.into());
                }
            }
            Operation::SetMessageParent { message } => {
                output.push(14);
                self.write_id(output, *message);
            }
            Operation::Git(record) => {
                output.push(15);
                record.encode(output);
            }
            Operation::MarkConflict { record, .. } => {
                output.push(16);
                record.encode(output);
            }
            Operation::Revive { revival, .. } => {
                output.push(17);
                revival.encode(output);
            }
        }
    }
}

fn write_blobs(output: &mut Vec<u8>, blobs: &[BlobId]) {
    write_varint(output, blobs.len() as u64);
    output.extend(blobs.iter().flat_map(|blob| blob.0));
}

fn read_blobs(reader: &mut Reader<'_>, limit: usize) -> Result<Box<[BlobId]>, DecodeError> {
    reader.read_list("blob count", limit, |reader| {
        reader.read_array().map(BlobId)
    })
}

fn read_blob_ranges(reader: &mut Reader<'_>) -> Result<Box<[BlobRange]>, DecodeError> {
    reader.read_list("redacted range count", MAX_REDACTED_RANGE_COUNT, |reader| {
        Ok(BlobRange {
            blob: BlobId(reader.read_array()?),
            is_text: reader.read_u8()? != 0,
            offset: reader.read_u32()?,
            length: reader.read_u32()?,
        })
    })
}

/// The fields of a header up to its parents.
#[derive(Clone, Copy)]
struct HeaderStart {
    flags: u8,
    actor_number: usize,
    id: DeltaId,
}

#[derive(Clone, Default)]
pub(crate) struct HeaderDecoder {
    context: Context,
}

impl HeaderDecoder {
    /// Appends one run or message group to `table`, and returns the number of runs.
    #[inline(always)]
    pub fn read_row(
        &mut self,
        reader: &mut Reader<'_>,
        groups: &mut GroupDecoder<'_>,
        table: &mut SeriesTable,
    ) -> Result<usize, DecodeError> {
        let parents_start = table.parents.len();
        let mut start = self.read_start(reader, |parent| table.parents.push(parent))?;
        let starts_group = start.flags & (STARTS_GROUP | HAS_ATTRIBUTION) == STARTS_GROUP;
        if starts_group {
            start.flags &= !STARTS_GROUP;
        }
        self.read_run(reader, start, parents_start, table)?;
        if !starts_group {
            return Ok(1);
        }
        let end = table.read_group(groups)?;
        self.context.finish_group(&end);
        Ok(end.run_count)
    }

    /// Appends one run to `table`. No header is built for one that repeats its actor's last splices,
    /// or for the messages and chunks after an actor's first message.
    #[inline(always)]
    fn read_run(
        &mut self,
        reader: &mut Reader<'_>,
        start: HeaderStart,
        parents_start: usize,
        table: &mut SeriesTable,
    ) -> Result<(), DecodeError> {
        let HeaderStart {
            flags,
            actor_number,
            id,
        } = start;
        let context = &mut self.context;
        let actor = &mut context.actors[actor_number];
        if let Some((template_index, first_sequence, template_flags)) = actor.template
            && flags & !(HAS_ID | HAS_PARENTS) == template_flags
            && first_sequence < id.sequence
            && let Some(cause) = actor.defaults.cause
        {
            let count = reader.read_u32()?;
            validate_delta_count(id, count)?;
            actor.last_id = id.advance_by(count - 1);
            context.previous = Some((actor_number, id.advance_by(count)));
            table.push_row(
                template_index as usize,
                id.sequence,
                count,
                parents_start,
                (SeriesKind::Other, cause),
            );
            return Ok(());
        }
        let message_template = actor.message_template;
        let cause = self.read_cause(reader, flags)?;
        if let Some((template_index, first_sequence)) = message_template
            && flags & !(HAS_ID | HAS_PARENTS | HAS_CAUSE) == HAS_OPERATION
            && first_sequence < id.sequence
            && let Some(cause) = cause.or(self.context.actors[actor_number].defaults.cause)
            && let Some((kind, count)) = self.take_message_operation(reader, cause)
        {
            validate_delta_count(id, count)?;
            let actor = &mut self.context.actors[actor_number];
            (actor.last_id, actor.defaults.cause, actor.template) =
                (id.advance_by(count - 1), Some(cause), None);
            self.context.previous = Some((actor_number, id.advance_by(count)));
            table.push_row(
                template_index as usize,
                id.sequence,
                count,
                parents_start,
                (kind, cause),
            );
            return Ok(());
        }
        let parents = table.parents.drain(parents_start..).collect();
        // The copy keeps `reader` in registers on the path above.
        let mut remaining = *reader;
        let header = self.read_rest::<false>(&mut remaining, start, parents, cause)?;
        *reader = remaining;
        let is_plain_message =
            matches!(header.operation, Operation::Message { .. }) && flags >> CERTAINTY_SHIFT == 0;
        if is_plain_message || flags & HAS_NAMES != 0 {
            self.context.actors[actor_number].message_template =
                is_plain_message.then(|| (table.get_template_count() as u32, id.sequence));
        }
        if let Operation::Splices { .. } = header.operation
            && header.attribution.is_none()
        {
            let certainty_flags = (header.certainty as u8) << CERTAINTY_SHIFT;
            self.context.actors[actor_number].template = Some((
                table.get_template_count() as u32,
                id.sequence,
                certainty_flags,
            ));
        }
        table.push_template(header);
        Ok(())
    }

    /// Reads the cause if it directly follows the parents.
    #[inline(always)]
    fn read_cause(
        &mut self,
        reader: &mut Reader<'_>,
        flags: u8,
    ) -> Result<Option<DeltaId>, DecodeError> {
        if flags & (HAS_NAMES | HAS_CAUSE) != HAS_CAUSE {
            return Ok(None);
        }
        Ok(Some(self.read_numbered_id(reader)?.1))
    }

    /// Reads an operation and its delta count if it is a message, or chunks of `cause`. Otherwise
    /// nothing changes.
    #[inline(always)]
    fn take_message_operation(
        &mut self,
        reader: &mut Reader<'_>,
        cause: DeltaId,
    ) -> Option<(SeriesKind, u32)> {
        match *reader.get_remaining() {
            [0, 7, role, ref remaining @ ..] => {
                let kind = SeriesKind::Message(role.try_into().ok()?);
                *reader = Reader::new(remaining);
                Some((kind, 1))
            }
            [0, 8, ref remaining @ ..] => {
                let mut remaining = Reader::new(remaining);
                let last_id = &mut self
                    .context
                    .actors
                    .get_mut(remaining.take_varint()? as usize)?
                    .last_id;
                let sequence = last_id
                    .sequence
                    .wrapping_add(remaining.take_signed()? as u32);
                let count = remaining.take_varint()?.try_into().ok()?;
                (DeltaId::new(last_id.actor, sequence) == cause).then(|| {
                    (*last_id, *reader) = (cause, remaining);
                    (SeriesKind::MessageChunks, count)
                })
            }
            _ => None,
        }
    }

    pub fn read_header(&mut self, reader: &mut Reader<'_>) -> Result<RunHeader, DecodeError> {
        self.read_versioned_header::<false>(reader)
    }

    pub fn read_format_1_header(
        &mut self,
        reader: &mut Reader<'_>,
    ) -> Result<RunHeader, DecodeError> {
        self.read_versioned_header::<true>(reader)
    }

    fn read_versioned_header<const IS_FORMAT_1: bool>(
        &mut self,
        reader: &mut Reader<'_>,
    ) -> Result<RunHeader, DecodeError> {
        let mut parents = SmallVec::<[DeltaId; 4]>::new();
        let start = self.read_start(reader, |parent| parents.push(parent))?;
        let parents = match parents[..] {
            [parent] => parent.into(),
            _ => parents.into_iter().collect(),
        };
        let cause = self.read_cause(reader, start.flags)?;
        self.read_rest::<IS_FORMAT_1>(reader, start, parents, cause)
    }

    #[inline(always)]
    fn read_start(
        &mut self,
        reader: &mut Reader<'_>,
        mut add_parent: impl FnMut(DeltaId),
    ) -> Result<HeaderStart, DecodeError> {
        if self.context.actors.len() > MAX_CONTEXT_ACTOR_COUNT {
            *self = Self::default();
        }
        let flags = reader.read_u8()?;
        let (actor_number, id) = match self.context.previous {
            _ if flags & HAS_ID != 0 => self.read_numbered_id(reader)?,
            Some(previous) => previous,
            None => return Err(OMITTED_FIELD),
        };
        if flags & HAS_PARENTS != 0 {
            let parent_count = reader.read_count()?;
            check_limit("parent count", parent_count, MAX_PARENT_COUNT)?;
            for _ in 0..parent_count {
                add_parent(self.read_numbered_id(reader)?.1);
            }
        } else if let Some(sequence) = id.sequence.checked_sub(1) {
            add_parent(DeltaId::new(id.actor, sequence));
        }
        Ok(HeaderStart {
            flags,
            actor_number,
            id,
        })
    }

    fn read_rest<const IS_FORMAT_1: bool>(
        &mut self,
        reader: &mut Reader<'_>,
        HeaderStart {
            flags,
            actor_number,
            id,
        }: HeaderStart,
        parents: Frontier,
        cause: Option<DeltaId>,
    ) -> Result<RunHeader, DecodeError> {
        let has_flag = |flag| flags & flag != 0;
        let mut defaults = self.context.take_defaults(actor_number);
        if has_flag(HAS_NAMES) {
            defaults.names = Some((reader.read_str()?.into(), reader.read_str()?.into()));
        }
        let (branch, author) = defaults.names.clone().ok_or(OMITTED_FIELD)?;
        let cause = match cause {
            None if has_flag(HAS_CAUSE) => self.read_id(reader)?,
            cause => cause.or(defaults.cause).ok_or(OMITTED_FIELD)?,
        };
        let attribution = match has_flag(HAS_ATTRIBUTION) {
            true => Some(Arc::new(self.read_attribution(reader)?)),
            false => None,
        };
        let time_ms = match IS_FORMAT_1 {
            true => self
                .context
                .time_ms
                .wrapping_add_signed(reader.read_signed()?),
            false => 0,
        };
        let operation = if has_flag(HAS_OPERATION) {
            self.read_operation::<IS_FORMAT_1>(reader)?
        } else {
            Operation::Splices {
                file: defaults.file.ok_or(OMITTED_FIELD)?,
                count: reader.read_u32()?,
            }
        };
        let header = RunHeader {
            id,
            parents,
            branch,
            author,
            time_ms,
            cause,
            certainty: (flags >> CERTAINTY_SHIFT & 3).try_into()?,
            attribution,
            operation,
        };
        header.validate()?;
        self.context.finish_header(actor_number, defaults, &header);
        Ok(header)
    }

    #[inline(always)]
    fn read_numbered_id(
        &mut self,
        reader: &mut Reader<'_>,
    ) -> Result<(usize, DeltaId), DecodeError> {
        let actor_number = reader.read_u32()? as usize;
        if actor_number == self.context.actors.len() {
            self.context
                .add_actor(ActorId(u64::from_le_bytes(reader.read_array()?)));
        }
        let Some(ActorContext { last_id, .. }) = self.context.actors.get_mut(actor_number) else {
            return Err(DecodeError::Invalid("unknown actor number"));
        };
        last_id.sequence = last_id.sequence.wrapping_add(reader.read_signed()? as u32);
        Ok((actor_number, *last_id))
    }

    fn read_id(&mut self, reader: &mut Reader<'_>) -> Result<DeltaId, DecodeError> {
        Ok(self.read_numbered_id(reader)?.1)
    }

    fn read_attribution(&mut self, reader: &mut Reader<'_>) -> Result<Attribution, DecodeError> {
        let candidates = reader.read_list("candidate count", MAX_CANDIDATE_COUNT, |reader| {
            self.read_id(reader)
        })?;
        let origin = match reader.read_u8()?.checked_sub(1) {
            None => None,
            Some(certainty) => Some(Origin {
                certainty: certainty.try_into()?,
                thread: reader.read_optional_str()?.map(Arc::from),
                file: self
                    .read_file(reader)?
                    .ok_or(DecodeError::Invalid("an origin has no file"))?,
                character: CharacterId {
                    delta: self.read_id(reader)?,
                    offset: reader.read_u32()?,
                },
                message: self.read_id(reader)?,
                author: reader.read_str()?.into(),
            }),
        };
        Ok(Attribution { candidates, origin })
    }

    fn read_file(&mut self, reader: &mut Reader<'_>) -> Result<Option<FileId>, DecodeError> {
        match reader.read_u8()? {
            0 => Ok(None),
            1 => Ok(Some(FileId::Created(self.read_id(reader)?))),
            2 => Ok(Some(FileId::Imported(reader.read_array()?))),
            _ => Err(DecodeError::Invalid("unknown file ID tag")),
        }
    }

    fn read_operation<const IS_FORMAT_1: bool>(
        &mut self,
        reader: &mut Reader<'_>,
    ) -> Result<Operation, DecodeError> {
        let file = self.read_file(reader)?;
        Ok(match (reader.read_u8()?, file) {
            (0, Some(file)) => Operation::Splices {
                file,
                count: reader.read_u32()?,
            },
            (1, None) => Operation::CreateFile {
                mode: reader.read_u8()?.try_into()?,
                path: reader.read_str()?.into(),
                blob: read_blobs(reader, 1)?.first().copied(),
            },
            (2, Some(file)) => Operation::RenameFile {
                file,
                path: reader.read_str()?.into(),
            },
            (3, Some(file)) => Operation::SetMode {
                file,
                mode: reader.read_u8()?.try_into()?,
            },
            (4, Some(file)) => Operation::SetBlob {
                file,
                blob: read_blobs(reader, 1)?.first().copied(),
            },
            (5, Some(file)) => Operation::RemoveFile { file },
            (6, None) => Operation::Import {
                commit: reader.read_str()?.into(),
                manifest: read_blobs(reader, MAX_REFERENCE_COUNT)?,
            },
            (7, None) => Operation::Message {
                role: reader.read_u8()?.try_into()?,
                external_id: if !IS_FORMAT_1 || reader.read_u8()? == 0 {
                    None
                } else {
                    Some(reader.read_str()?.into())
                },
            },
            (8, None) => Operation::ExtendMessage {
                message: self.read_id(reader)?,
                count: if IS_FORMAT_1 { 1 } else { reader.read_u32()? },
            },
            (9, Some(file)) => Operation::Comment {
                file,
                offset: reader.read_u32()?,
                length: reader.read_u32()?,
            },
            (10, None) => Operation::Fork,
            (11, None) => Operation::Merge {
                source_branch: reader.read_str()?.into(),
            },
            (12, Some(file)) => Operation::Resolve { file },
            (13, None) => Operation::Redact {
                ranges: reader.read_list(
                    "redaction range count",
                    MAX_REFERENCE_COUNT,
                    |reader| {
                        Ok(TextRange {
                            delta: self.read_id(reader)?,
                            offset: reader.read_u32()?,
                            length: reader.read_u32()?,
                        })
                    },
                )?,
                blobs: read_blobs(reader, MAX_REFERENCE_COUNT)?,
                blob_ranges: if IS_FORMAT_1 {
                    Box::default()
                } else {
                    read_blob_ranges(reader)?
                },
            },
            (14, None) => Operation::SetMessageParent {
                message: self.read_id(reader)?,
            },
            (15, None) => Operation::Git(Arc::new(GitRecord::decode(reader)?)),
            (16, Some(file)) => Operation::MarkConflict {
                file,
                record: Arc::new(ConflictRecord::decode(reader)?),
            },
            (17, Some(file)) if !IS_FORMAT_1 => Operation::Revive {
                file,
                revival: Revival::decode(reader)?,
            },
            _ => return Err(DecodeError::Invalid("unknown operation tag")),
        })
    }
}

impl SeriesTable {
    /// Decodes the `run_count` runs of a chunk's header column and message groups.
    pub(crate) fn decode(
        headers: &[u8],
        mut groups: GroupDecoder<'_>,
        run_count: usize,
    ) -> Result<Self, DecodeError> {
        let mut decoder = HeaderDecoder::default();
        let message_count = groups.get_message_count();
        let capacity = (run_count.saturating_sub(2 * message_count)).min(headers.len());
        let mut table = Self::with_capacity(capacity, message_count);
        let (mut reader, mut decoded_count) = (Reader::new(headers), 0);
        while decoded_count < run_count {
            decoded_count += decoder.read_row(&mut reader, &mut groups, &mut table)?;
        }
        check_limit("decoded run count", decoded_count, run_count)?;
        reader.expect_end().and(groups.expect_end()).map(|()| table)
    }
}
