//! Run headers, encoded as differences from what encoder and decoder both remember.
//!
//! ```text
//! header  = flags [id] [count id*] [branch author] [cause] signed(time change) operation
//! id      = varint(actor number) [8-byte actor ID, if the number is new] signed(sequence change)
//! ```
//!
//! A field without its flag repeats the actor's previous run, or the previous run of any actor if
//! this is the actor's first. Without `HAS_OPERATION`, the operation is just a splice count.

use std::sync::Arc;

use cdg_graph::{ActorId, DeltaId, Frontier};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::binary::{Reader, write_bytes, write_signed, write_varint};
use crate::limits::{MAX_PARENT_COUNT, MAX_REFERENCE_COUNT, check_limit};
use crate::run::validate_delta_count;
use crate::{BlobId, DecodeError, FileId, Operation, RunHeader, SeriesTable, TextRange};

/// Without it, the ID follows the last delta of the previous run.
const HAS_ID: u8 = 1;
/// Without it, the only parent is the actor's previous delta.
const HAS_PARENTS: u8 = 2;
const HAS_NAMES: u8 = 4;
const HAS_CAUSE: u8 = 8;
const HAS_OPERATION: u8 = 16;
const IS_CAUSE_INFERRED: u8 = 32;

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
    /// While decoding a table whose last row of this actor has splices: the index and the sequence
    /// number of that row's template.
    template: Option<(u32, u32)>,
}

#[derive(Clone, Default)]
struct Context {
    actors: Vec<ActorContext>,
    /// The actor number and the next ID of the previous run.
    previous: Option<(usize, DeltaId)>,
    time_ms: u64,
}

impl Context {
    fn add_actor(&mut self, actor: ActorId) {
        self.actors.push(ActorContext {
            last_id: DeltaId::new(actor, 0),
            defaults: Defaults::default(),
            template: None,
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
        self.actors[actor_number] = ActorContext {
            last_id: header.get_last_id(),
            defaults,
            template: None,
        };
        self.previous = Some((actor_number, header.get_last_id().advance_by(1)));
        self.time_ms = header.time_ms;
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
    pub fn write_header(&mut self, output: &mut Vec<u8>, header: &RunHeader) {
        if self.context.actors.len() > MAX_CONTEXT_ACTOR_COUNT {
            *self = Self::default();
        }
        let flags_index = output.len();
        output.push(if header.is_cause_inferred {
            IS_CAUSE_INFERRED
        } else {
            0
        });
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
        write_signed(
            output,
            header.time_ms.wrapping_sub(self.context.time_ms) as i64,
        );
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

    /// Writes the operation's file (tag 0: none, 1: created, 2: imported), its tag and its fields.
    fn write_operation(&mut self, output: &mut Vec<u8>, operation: &Operation) {
        match operation.get_file() {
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
            Operation::Message { role, external_id } => {
                output.extend([7, *role as u8, external_id.is_some().into()]);
                if let Some(external_id) = external_id {
                    write_bytes(output, external_id.as_bytes());
                }
            }
            Operation::ExtendMessage { message } => {
                output.push(8);
                self.write_id(output, *message);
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
            Operation::Redact { ranges, blobs } => {
                output.push(13);
                write_varint(output, ranges.len() as u64);
                for range in ranges {
                    self.write_id(output, range.run);
                    write_varint(output, range.offset.into());
                    write_varint(output, range.length.into());
                }
                write_blobs(output, blobs);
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
    /// Appends one run to `table`. No header is built for one that repeats its actor's last splices.
    #[inline(always)]
    pub fn read_row(
        &mut self,
        reader: &mut Reader<'_>,
        table: &mut SeriesTable,
    ) -> Result<(), DecodeError> {
        let parents_start = table.parents.len();
        let start = self.read_start(reader, |parent| table.parents.push(parent))?;
        let HeaderStart {
            flags,
            actor_number,
            id,
        } = start;
        let context = &mut self.context;
        let actor = &mut context.actors[actor_number];
        if let Some((template_index, first_sequence)) = actor.template
            && flags & (HAS_NAMES | HAS_CAUSE | HAS_OPERATION) == 0
            && first_sequence < id.sequence
        {
            context.time_ms = context.time_ms.wrapping_add_signed(reader.read_signed()?);
            let count = reader.read_u32()?;
            validate_delta_count(id, count)?;
            actor.last_id = id.advance_by(count - 1);
            context.previous = Some((actor_number, id.advance_by(count)));
            table.push_row(template_index as usize, id.sequence, count, parents_start);
            return Ok(());
        }
        let parents = table.parents.drain(parents_start..).collect();
        // The copy keeps `reader` in registers on the path above.
        let mut remaining = *reader;
        let header = self.read_rest(&mut remaining, start, parents)?;
        *reader = remaining;
        if let Operation::Splices { .. } = header.operation {
            self.context.actors[actor_number].template =
                Some((table.get_template_count() as u32, id.sequence));
        }
        table.push_template(header);
        Ok(())
    }

    pub fn read_header(&mut self, reader: &mut Reader<'_>) -> Result<RunHeader, DecodeError> {
        let mut parents = SmallVec::<[DeltaId; 4]>::new();
        let start = self.read_start(reader, |parent| parents.push(parent))?;
        let parents = match parents[..] {
            [parent] => parent.into(),
            _ => parents.into_iter().collect(),
        };
        self.read_rest(reader, start, parents)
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
        if flags >= IS_CAUSE_INFERRED << 1 {
            return Err(DecodeError::Invalid("unknown run header flag"));
        }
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

    fn read_rest(
        &mut self,
        reader: &mut Reader<'_>,
        HeaderStart {
            flags,
            actor_number,
            id,
        }: HeaderStart,
        parents: Frontier,
    ) -> Result<RunHeader, DecodeError> {
        let has_flag = |flag| flags & flag != 0;
        let mut defaults = self.context.take_defaults(actor_number);
        if has_flag(HAS_NAMES) {
            defaults.names = Some((reader.read_str()?.into(), reader.read_str()?.into()));
        }
        let (branch, author) = defaults.names.clone().ok_or(OMITTED_FIELD)?;
        let cause = if has_flag(HAS_CAUSE) {
            self.read_id(reader)?
        } else {
            defaults.cause.ok_or(OMITTED_FIELD)?
        };
        let time_ms = self
            .context
            .time_ms
            .wrapping_add_signed(reader.read_signed()?);
        let operation = if has_flag(HAS_OPERATION) {
            self.read_operation(reader)?
        } else {
            Operation::Splices {
                file: defaults.file.ok_or(OMITTED_FIELD)?,
                count: reader.read_u32()?,
            }
        };
        let is_cause_inferred = has_flag(IS_CAUSE_INFERRED);
        let header = RunHeader {
            id,
            parents,
            branch,
            author,
            time_ms,
            cause,
            is_cause_inferred,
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

    fn read_operation(&mut self, reader: &mut Reader<'_>) -> Result<Operation, DecodeError> {
        let file = match reader.read_u8()? {
            0 => None,
            1 => Some(FileId::Created(self.read_id(reader)?)),
            2 => Some(FileId::Imported(reader.read_array()?)),
            _ => return Err(DecodeError::Invalid("unknown file ID tag")),
        };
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
                external_id: if reader.read_u8()? == 0 {
                    None
                } else {
                    Some(reader.read_str()?.into())
                },
            },
            (8, None) => Operation::ExtendMessage {
                message: self.read_id(reader)?,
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
                            run: self.read_id(reader)?,
                            offset: reader.read_u32()?,
                            length: reader.read_u32()?,
                        })
                    },
                )?,
                blobs: read_blobs(reader, MAX_REFERENCE_COUNT)?,
            },
            _ => return Err(DecodeError::Invalid("unknown operation tag")),
        })
    }
}
