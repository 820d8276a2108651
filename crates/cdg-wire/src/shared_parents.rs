//! Omits a long list of parents that repeats the last one on a connection.
//!
//! After a storm the head has a tip for each backlog. Every replica's next write has all of them as its
//! parents, and goes to every other replica, so those lists would take cubic space.

use cdg_delta::{DecodeError, Run};
use cdg_graph::Frontier;

const MIN_PARENT_COUNT: usize = 8;

/// Both ends pass it the runs of every frame.
#[derive(Default)]
pub(crate) struct SharedParents(Frontier);

impl SharedParents {
    pub fn record_runs(&mut self, runs: &[Run]) {
        if let Some(run) = (runs.first()).filter(|run| run.header.parents.len() >= MIN_PARENT_COUNT)
        {
            self.0.clone_from(&run.header.parents);
        }
    }

    /// Returns `runs` without the parents of the first, if it starts an actor and repeats the last list.
    pub fn remove_parents(&self, runs: &[Run]) -> Option<Vec<Run>> {
        let header = &runs.first()?.header;
        (!self.0.is_empty() && header.id.sequence == 0 && header.parents == self.0).then(|| {
            let mut runs = runs.to_vec();
            runs[0].header.parents = Frontier::default();
            runs
        })
    }

    pub fn restore_parents(&self, runs: &mut [Run]) -> Result<(), DecodeError> {
        let run = runs.first_mut().filter(|_| !self.0.is_empty());
        let run = run.ok_or(DecodeError::Invalid("no earlier parents can be repeated"))?;
        run.header.parents.clone_from(&self.0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use cdg_delta::{Operation, Role, RunBody, RunHeader};
    use cdg_graph::{ActorId, DeltaId};

    use super::*;
    use crate::{ClientDecoder, Cursor, ServerEncoder, ServerFrame, Version, is_live_size};

    fn create_frame(actor: u64, parent_count: u64) -> ServerFrame {
        let id = DeltaId::new(ActorId(1000 + actor), 0);
        let header = RunHeader {
            id,
            parents: (0..parent_count)
                .map(|actor| DeltaId::new(ActorId(actor), 7))
                .collect(),
            branch: "main".into(),
            author: "user".into(),
            time_ms: 0,
            cause: id,
            certainty: Default::default(),
            attribution: None,
            operation: Operation::Message {
                role: Role::User,
                external_id: None,
            },
        };
        let body = RunBody::from_text("text");
        let runs = vec![Run { header, body }];
        assert!(is_live_size(&runs), "the host would send a chunk");
        ServerFrame::Runs {
            end: Cursor::default(),
            uploader: "user".into(),
            runs: runs.into(),
        }
    }

    #[test]
    fn repeated_parents_are_omitted_only_for_a_client_of_version_4() {
        for version in [Version::V3, Version::V4] {
            let (mut encoder, mut decoder) = (ServerEncoder::default(), ClientDecoder::default());
            let mut send_frame = |frame: ServerFrame| {
                let mut bytes = Vec::new();
                encoder.encode_frame(&frame, &mut bytes);
                let decoded = decoder.decode_frame(&mut BytesMut::from(&bytes[..]));
                assert_eq!(decoded.unwrap(), Some(frame));
                bytes.len()
            };
            if version > Version::V3 {
                send_frame(ServerFrame::ClusterVersion(version));
            }
            let mut actors = 0..;
            let is_short = [300, 1, 300, 299, 299, 300]
                .map(|count| send_frame(create_frame(actors.next().unwrap(), count)) < 100);
            let is_new = version == Version::V4;
            assert_eq!(is_short, [false, true, is_new, false, is_new, false]);
        }
    }
}
