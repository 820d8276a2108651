//! The encoding of runs on a live connection.
//!
//! ```text
//! batch = count (header bytes(tags) bytes(operands) bytes(text))*
//! ```
//!
//! The header context persists between batches, so the decoder must see every batch once, in
//! order. The wire protocol's version covers this format.

use crate::binary::{Reader, write_bytes, write_varint};
use crate::body::Columns;
use crate::header_codec::{HeaderDecoder, HeaderEncoder};
use crate::limits::MAX_CHUNK_RUN_COUNT;
use crate::{DecodeError, Run, RunBody};

#[derive(Clone, Default)]
pub struct StreamEncoder(HeaderEncoder);

impl StreamEncoder {
    pub fn encode_runs(&mut self, runs: &[Run], output: &mut Vec<u8>) {
        write_varint(output, runs.len() as u64);
        for run in runs {
            self.0.write_header(output, &run.header);
            write_bytes(output, run.body.get_tags());
            write_bytes(output, run.body.get_operands());
            write_bytes(output, run.body.get_text().as_bytes());
        }
    }
}

#[derive(Clone, Default)]
pub struct StreamDecoder(HeaderDecoder);

impl StreamDecoder {
    /// Decodes and validates one batch. After an error, close the connection.
    pub fn decode_runs(&mut self, bytes: &[u8]) -> Result<Vec<Run>, DecodeError> {
        let mut reader = Reader::new(bytes);
        let runs = reader.read_list("run count", MAX_CHUNK_RUN_COUNT, |reader| {
            let header = self.0.read_header(reader)?;
            let body = RunBody::from_columns(Columns {
                tags: reader.read_bytes()?.to_vec(),
                operands: reader.read_bytes()?.to_vec(),
                text: reader.read_str()?.to_owned(),
            });
            let run = Run { header, body };
            run.validate_body().map(|()| run)
        })?;
        reader.expect_end().map(|()| runs)
    }
}
