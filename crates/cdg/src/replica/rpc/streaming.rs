//! Prints the members of a large result while it is computed, so that it takes neither memory nor disk.

use std::io::{self, Write};
use std::sync::Arc;

use parking_lot::Mutex;

use super::json_text::write_json_text;

/// A smaller object is printed whole, and sorted by name.
const MAX_UNSTREAMED_BYTES: usize = 4 << 20;
/// Small members share a system call.
const WRITE_BYTES: usize = 64 << 10;

/// A JSON object of texts, to which any thread can add.
pub struct TextObject(Mutex<State>);

enum State {
    Collecting {
        /// What the output starts with if the object is streamed. Without it, it never is.
        prefix: Option<Vec<u8>>,
        members: Vec<(Arc<str>, Vec<u8>)>,
        byte_count: usize,
    },
    /// With the bytes that are not printed yet.
    Streaming(Vec<u8>),
    Failed(io::Error),
}

pub enum FinishedObject {
    Whole(Vec<u8>),
    /// The bytes that end the object, whose prefix and start are printed.
    Streamed(Vec<u8>),
}

fn join_members(mut members: Vec<(Arc<str>, Vec<u8>)>, output: &mut Vec<u8>) {
    members.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    output.push(b'{');
    for (index, (_, bytes)) in members.into_iter().enumerate() {
        output.extend_from_slice(&bytes[usize::from(index == 0)..]);
    }
}

fn print_parts(parts: [&[u8]; 2]) -> io::Result<()> {
    let mut output = io::stdout().lock();
    parts.iter().try_for_each(|part| output.write_all(part))
}

impl TextObject {
    /// With a `prefix`, nothing else may be printed until [`Self::finish`].
    pub fn new(prefix: Option<Vec<u8>>) -> Self {
        Self(Mutex::new(State::Collecting {
            prefix,
            members: Vec::new(),
            byte_count: 0,
        }))
    }

    pub fn add_member(&self, name: &Arc<str>, text: String) {
        let mut bytes = Vec::with_capacity(name.len() + text.len() + text.len() / 8 + 8);
        bytes.push(b',');
        write_json_text(&mut bytes, name);
        bytes.push(b':');
        write_json_text(&mut bytes, &text);
        drop(text);
        let state = &mut *self.0.lock();
        let result = match state {
            State::Collecting {
                prefix,
                members,
                byte_count,
            } => {
                *byte_count += bytes.len();
                members.push((name.clone(), bytes));
                let Some(mut output) = prefix.take_if(|_| *byte_count > MAX_UNSTREAMED_BYTES)
                else {
                    return;
                };
                join_members(std::mem::take(members), &mut output);
                *state = State::Streaming(Vec::new());
                print_parts([&output, &[]])
            }
            State::Streaming(buffer) if buffer.len() + bytes.len() < WRITE_BYTES => {
                return buffer.extend(bytes);
            }
            State::Streaming(buffer) => print_parts([buffer, &bytes]).map(|()| buffer.clear()),
            State::Failed(_) => return,
        };
        if let Err(error) = result {
            *state = State::Failed(error);
        }
    }

    pub fn finish(self) -> io::Result<FinishedObject> {
        match self.0.into_inner() {
            State::Collecting { members, .. } => {
                let mut output = Vec::new();
                join_members(members, &mut output);
                output.push(b'}');
                Ok(FinishedObject::Whole(output))
            }
            State::Streaming(mut buffer) => {
                buffer.push(b'}');
                Ok(FinishedObject::Streamed(buffer))
            }
            State::Failed(error) => Err(error),
        }
    }
}
