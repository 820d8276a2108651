//! The messages between a node and a viewer worker.
//!
//! ```text
//! node   -> worker   one JSON line of WorkerSettings, then one JSON line for each UserQuery
//! worker -> node     for each query: status: u16, length: u32 (both big-endian), body
//! ```
//!
//! The query `null` makes the worker apply all redactions to its files.

use std::io::{self, Read, Write};

use axum::http::StatusCode;
use bytes::Bytes;
use cdg_client::ErrorKind;
use cdg_web::{JsonResponse, Query, WebError};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;

use crate::budget::ByteBudget;
use crate::config::MIB;

pub(super) const MAX_RESPONSE_BYTES: usize = 256 * MIB;
/// The exit code of a worker whose thread was deleted.
pub(super) const THREAD_DELETED_EXIT_CODE: i32 = 3;

/// The users of a thread share its worker, whose replica has only what all of them may read.
#[derive(Serialize, Deserialize)]
pub(super) struct UserQuery {
    pub query: Query,
    /// The token with which the worker queries the project index. `None` if it cannot read the project.
    pub index_token: Option<String>,
}

/// Counts against the budget until the HTTP connection has sent it.
struct ReservedBody {
    bytes: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(super) fn write_response(
    output: &mut impl Write,
    mut response: JsonResponse,
) -> io::Result<()> {
    let size = response.body.len();
    if size > MAX_RESPONSE_BYTES {
        let message = format!("the response has {size} bytes; the limit is {MAX_RESPONSE_BYTES}");
        response = WebError::new(ErrorKind::LimitExceeded, message).into();
    }
    output.write_all(&response.status.as_u16().to_be_bytes())?;
    output.write_all(&(response.body.len() as u32).to_be_bytes())?;
    output.write_all(&response.body)?;
    output.flush()
}

/// A response that does not fit in `budget` is skipped and replaced by a refusal.
pub(super) fn read_response(
    input: &mut impl Read,
    budget: &ByteBudget,
) -> io::Result<JsonResponse> {
    let (mut status, mut length) = ([0; 2], [0; 4]);
    input.read_exact(&mut status)?;
    input.read_exact(&mut length)?;
    let status = StatusCode::from_u16(u16::from_be_bytes(status)).map_err(io::Error::other)?;
    let length = u32::from_be_bytes(length);
    let Some(_permit) = budget.try_reserve_bytes(length as usize) else {
        io::copy(&mut input.take(length.into()), &mut io::sink())?;
        let message = "the node's buffer for viewer responses is full";
        return Ok(WebError::new(ErrorKind::Unavailable, message).into());
    };
    let mut bytes = vec![0; length as usize];
    input.read_exact(&mut bytes)?;
    let body = Bytes::from_owner(ReservedBody { bytes, _permit });
    Ok(JsonResponse { status, body })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsent_responses_are_bounded_by_the_budget() {
        let mut stream = Vec::new();
        for text in ["first", "second", "third"] {
            write_response(&mut stream, JsonResponse::new(&text.into())).unwrap();
        }
        let (mut input, budget) = (&stream[..], ByteBudget::new(10));
        let mut read_next = || read_response(&mut input, &budget).unwrap();
        let unsent = read_next();
        assert_eq!(read_next().status, StatusCode::SERVICE_UNAVAILABLE);
        drop(unsent);
        assert_eq!(read_next().body, r#""third""#);
    }
}
