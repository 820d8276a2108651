//! The viewer worker: a process that syncs one thread and answers its node's queries.

use std::io;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use super::live_replica::LiveReplica;
use super::wire::write_response;
use crate::worker::connect_to_node;

/// Serves a node over standard input and output. The process exits when the node closes them.
pub fn run_viewer_worker() -> io::Result<()> {
    let (settings, lines) = connect_to_node()?;
    let mut replica = None;
    loop {
        let delay = replica
            .as_mut()
            .map_or(Duration::MAX, LiveReplica::run_maintenance);
        let line = match lines.recv_timeout(delay) {
            Ok(line) => line,
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        let query = serde_json::from_str(&line)?;
        let result = match &mut replica {
            Some(replica) => Ok(replica),
            None => LiveReplica::start(&settings).map(|started| replica.insert(started)),
        };
        let response = result.and_then(|replica| match query {
            Some(query) => replica.run_query(query),
            None => replica.finish_erasures(),
        });
        write_response(&mut io::stdout(), response.unwrap_or_else(Into::into))?;
    }
}
