//! The encoding of runs on a live connection.
//!
//! ```text
//! batch = count run*
//! run   = header time [optional(external ID), for a message] bytes(tags) bytes(operands)
//!         [bytes(later times), for several deltas] bytes(text)
//! ```
//!
//! The header context persists between batches, so the decoder must see every batch once, in
//! order. The wire protocol's version covers this format.

use crate::binary::{Reader, write_bytes, write_optional_str, write_varint};
use crate::body::Columns;
use crate::header_codec::{HeaderDecoder, HeaderEncoder};
use crate::limits::MAX_CHUNK_RUN_COUNT;
use crate::times::{read_time, write_time};
use crate::{DecodeError, Operation, Run, RunBody};

#[derive(Clone, Default)]
pub struct StreamEncoder {
    headers: HeaderEncoder,
    time_ms: u64,
}

impl StreamEncoder {
    pub fn encode_runs(&mut self, runs: &[Run], output: &mut Vec<u8>) {
        write_varint(output, runs.len() as u64);
        for run in runs {
            self.headers.write_header(output, &run.header);
            write_time(output, self.time_ms, run.header.time_ms);
            self.time_ms = run.header.time_ms;
            if let Operation::Message { external_id, .. } = &run.header.operation {
                write_optional_str(output, external_id.as_deref());
            }
            write_bytes(output, run.body.get_tags());
            write_bytes(output, run.body.get_operands());
            if run.header.get_delta_count() > 1 {
                write_bytes(output, run.body.get_times());
            }
            write_bytes(output, run.body.get_text().as_bytes());
        }
    }
}

#[derive(Clone, Default)]
pub struct StreamDecoder {
    headers: HeaderDecoder,
    time_ms: u64,
}

impl StreamDecoder {
    /// Decodes and validates one batch. After an error, close the connection.
    pub fn decode_runs(&mut self, bytes: &[u8]) -> Result<Vec<Run>, DecodeError> {
        let mut reader = Reader::new(bytes);
        let runs = reader.read_list("run count", MAX_CHUNK_RUN_COUNT, |reader| {
            let mut header = self.headers.read_header(reader)?;
            self.time_ms = read_time(reader, self.time_ms)?;
            header.time_ms = self.time_ms;
            if let Operation::Message { .. } = header.operation {
                header.set_external_id(reader.read_optional_str()?)?;
            }
            let body = RunBody::from_columns(Columns {
                tags: reader.read_bytes()?.to_vec(),
                operands: reader.read_bytes()?.to_vec(),
                times: match header.get_delta_count() {
                    1 => Vec::new(),
                    _ => reader.read_bytes()?.to_vec(),
                },
                text: reader.read_str()?.to_owned(),
            });
            let run = Run { header, body };
            run.validate_body().map(|()| run)
        })?;
        reader.expect_end().map(|()| runs)
    }
}
