//! The version that a client needs to read a thread.
//!
//! A client cannot skip a delta and keep the same state as the others. So a thread records the latest
//! format in its log, in the write that appends it, and has no session with a client of an earlier version.

use cdg_delta::Chunk;
use cdg_wire::{Refusal, Version};

use super::ShardHost;
use super::thread::Thread;
use crate::context::Context;
use crate::keys::ThreadKey;
use crate::store::WriteBatch;
use crate::{ConnectionId, ThreadId};

impl Thread {
    pub(super) fn check_reader(&self, client_version: Version) -> Result<(), Refusal> {
        if client_version >= self.reader_version {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "thread {} has deltas of format {}, and this client reads only format {client_version}: \
             upgrade cdg on this client. Saved deltas are kept, and upload after the upgrade",
            self.name, self.reader_version
        )))
    }

    /// Adds the record to `batch` if `version` is new to the thread, and returns whether it is.
    pub(super) fn raise_reader_version(
        &mut self,
        batch: &mut WriteBatch,
        version: Version,
    ) -> bool {
        let is_higher = version > self.reader_version;
        if is_higher {
            self.reader_version = version;
            batch.put(
                ThreadKey::ReaderVersion.build(&self.name, 0),
                vec![version.0],
            );
        }
        is_higher
    }
}

impl ShardHost {
    /// Refuses a chunk that a member, or the client of `connection` itself, may be unable to read.
    pub(super) fn check_format(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        chunk: &Chunk,
    ) -> Result<(), Refusal> {
        let format = Version(chunk.get_required_format());
        if format == Version::V3 {
            return Ok(());
        }
        let feature = format!("a delta of format {format}");
        context.cluster_version.require(format, &feature)?;
        match self.get_session(connection)?.0.client_version {
            version if version < format => Err(Refusal::Invalid(format!(
                "the client has offered version {version}, but uploads {feature}"
            ))),
            _ => Ok(()),
        }
    }

    /// Ends the sessions of the clients that cannot read the thread any longer.
    pub(super) fn refuse_outdated_readers(&mut self, context: &mut Context, id: ThreadId) {
        for connection in self.threads[id].sessions.clone() {
            if let Some((session, thread)) = self.find_session(connection) {
                let result = thread.check_reader(session.client_version);
                self.close_on_refusal(context, connection, result);
            }
        }
    }
}
