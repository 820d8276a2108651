//! Buffers responses and notifications until the writes before them are durable.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::error::Result;
use super::spool::{Member, Spool, write_json};

/// Limits on how much output, and for how long, pipelined requests may hold back.
const MAX_BUFFERED_BYTES: usize = 1024 * 1024;
const MAX_BUFFERED_TIME: Duration = Duration::from_millis(10);

/// A JSON object that is serialized member by member, with no intermediate tree.
#[derive(Default, Serialize, Deserialize)]
pub struct JsonObject {
    members: Vec<u8>,
    /// The value of the last member.
    #[serde(skip)]
    spooled: Option<(Spool, Vec<Member>)>,
}

impl JsonObject {
    /// `value` must serialize as an object.
    pub fn from_struct(value: impl Serialize) -> Self {
        let mut members = Vec::new();
        write_json(&mut members, value);
        members.pop();
        members.remove(0);
        Self {
            members,
            spooled: None,
        }
    }

    pub fn with(mut self, name: &str, value: impl Serialize) -> Self {
        self.start_member(name);
        write_json(&mut self.members, value);
        self
    }

    /// Adds the last member: an object of the `members` in `spool`.
    pub fn finish_with_spooled(mut self, name: &str, spool: Spool, members: Vec<Member>) -> Self {
        self.start_member(name);
        self.spooled = Some((spool, members));
        self
    }

    fn start_member(&mut self, name: &str) {
        if !self.members.is_empty() {
            self.members.push(b',');
        }
        write_json(&mut self.members, name);
        self.members.push(b':');
    }
}

/// A request that must get one response.
pub struct Recipient {
    id: Box<RawValue>,
    /// The number of its batch, and its index among the responses of that.
    position: Option<(u64, usize)>,
}

/// The responses of a batch, which are printed together.
#[derive(Default)]
struct Batch {
    responses: Vec<Option<(Box<RawValue>, Result<JsonObject>)>>,
    pending_count: usize,
}

#[derive(Default)]
pub struct Output {
    batches: BTreeMap<u64, Batch>,
    /// The batch whose requests are being started.
    open_batch: Option<u64>,
    /// What precedes `buffer`: large results, each after the bytes before it.
    segments: Vec<(Vec<u8>, JsonObject)>,
    buffer: Vec<u8>,
    first_push_time: Option<Instant>,
}

impl Output {
    /// Makes the next recipients, until [`Self::close_batch`], those of one batch.
    pub fn open_batch(&mut self) {
        let number = (self.batches.last_key_value()).map_or(0, |(number, _)| number + 1);
        self.batches.insert(number, Batch::default());
        self.open_batch = Some(number);
    }

    pub fn close_batch(&mut self) {
        if let Some(number) = self.open_batch.take() {
            self.push_batch_if_complete(number);
        }
    }

    pub fn add_recipient(&mut self, id: &RawValue) -> Recipient {
        let position = self.open_batch.map(|number| {
            let batch = self.batches.entry(number).or_default();
            batch.responses.push(None);
            batch.pending_count += 1;
            (number, batch.responses.len() - 1)
        });
        Recipient {
            id: id.to_owned(),
            position,
        }
    }

    /// A notification has no recipient, and gets no response even if it has failed.
    pub fn push_response(&mut self, recipient: Option<Recipient>, result: Result<JsonObject>) {
        let Some(Recipient { id, position }) = recipient else {
            if let Err(error) = result {
                tracing::warn!(?error, "refused a request that has no id");
            }
            return;
        };
        let Some((number, index)) = position else {
            self.write_response(&id, result);
            return self.buffer.push(b'\n');
        };
        let batch = self.batches.get_mut(&number).expect("the batch is pending");
        batch.responses[index] = Some((id, result));
        batch.pending_count -= 1;
        self.push_batch_if_complete(number);
    }

    fn push_batch_if_complete(&mut self, number: u64) {
        if self.open_batch == Some(number) || self.batches[&number].pending_count > 0 {
            return;
        }
        let responses = self.batches.remove(&number).unwrap_or_default().responses;
        // A batch of notifications gets no array.
        if responses.is_empty() {
            return;
        }
        for (index, (id, result)) in responses.into_iter().flatten().enumerate() {
            self.buffer.push(if index == 0 { b'[' } else { b',' });
            self.write_response(&id, result);
        }
        self.buffer.extend(b"]\n");
    }

    fn write_response(&mut self, id: &RawValue, result: Result<JsonObject>) {
        self.start_object("id", id);
        match result {
            Ok(object) => self.finish_object("result", object),
            Err(error) => {
                self.buffer.extend(b",\"error\":");
                write_json(&mut self.buffer, error);
                self.buffer.push(b'}');
            }
        }
    }

    pub fn push_notification(&mut self, method: &str, parameters: JsonObject) {
        self.start_object("method", method);
        self.finish_object("params", parameters);
        self.buffer.push(b'\n');
    }

    /// Returns whether the buffer should be printed even though further requests are ready.
    pub fn is_due(&self) -> bool {
        !self.segments.is_empty()
            || self.buffer.len() >= MAX_BUFFERED_BYTES
            || self
                .first_push_time
                .is_some_and(|time| time.elapsed() >= MAX_BUFFERED_TIME)
    }

    pub fn print(&mut self) -> io::Result<()> {
        for (prefix, object) in self.segments.drain(..) {
            let mut output = BufWriter::with_capacity(64 << 10, io::stdout().lock());
            output.write_all(&prefix)?;
            output.write_all(&object.members)?;
            if let Some((spool, members)) = object.spooled {
                spool.write_object(&members, &mut output)?;
            }
            output.flush()?;
        }
        // The buffer ends with a newline, so the line-buffered stdout retains none of it.
        io::stdout().write_all(&self.buffer)?;
        self.buffer.clear();
        self.buffer.shrink_to(MAX_BUFFERED_BYTES);
        self.first_push_time = None;
        Ok(())
    }

    fn start_object(&mut self, name: &str, value: impl Serialize) {
        self.first_push_time.get_or_insert_with(Instant::now);
        self.push_parts([b"{\"jsonrpc\":\"2.0\",\"", name.as_bytes(), b"\":"]);
        write_json(&mut self.buffer, value);
    }

    fn finish_object(&mut self, name: &str, object: JsonObject) {
        self.push_parts([b",\"", name.as_bytes(), b"\":{"]);
        if object.members.len() < MAX_BUFFERED_BYTES && object.spooled.is_none() {
            self.buffer.extend(object.members);
        } else {
            self.segments
                .push((std::mem::take(&mut self.buffer), object));
        }
        self.buffer.extend(b"}}");
    }

    fn push_parts<const COUNT: usize>(&mut self, parts: [&[u8]; COUNT]) {
        for part in parts {
            self.buffer.extend_from_slice(part);
        }
    }
}
