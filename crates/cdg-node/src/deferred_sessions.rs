//! Sessions that were opened during or shortly before an election, and wait for its result.
//!
//! A refusal would close the connection. The thousands of clients of a failed node would then each
//! repeat the TLS handshake several times, on the nodes that are holding the election.

use std::collections::BTreeMap;
use std::time::Duration;

use cdg_host::ConnectionId;
use cdg_replication::ShardId;
use cdg_wire::ClientFrame;

/// The server holds most sessions until their shard has a leader. These are the ones that it has
/// passed on with an outdated route, as after a pause.
const MAX_DELAY: Duration = Duration::from_millis(700);
const MAX_FRAME_COUNT: usize = 8;
const MAX_OFFERED_ACTOR_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct DeferredSessions(BTreeMap<ConnectionId, DeferredSession>);

struct DeferredSession {
    shard: ShardId,
    deadline: Duration,
    frames: Vec<ClientFrame>,
}

impl DeferredSessions {
    /// Starts to defer the frames of `connection`, whose thread is in `shard`.
    pub fn add_session(&mut self, connection: ConnectionId, shard: ShardId, now: Duration) {
        self.0.entry(connection).or_insert(DeferredSession {
            shard,
            deadline: now + MAX_DELAY,
            frames: Vec::new(),
        });
    }

    /// Stops deferring the frames of `connection`, and returns those that are waiting.
    pub fn remove_session(&mut self, connection: ConnectionId) -> Vec<ClientFrame> {
        self.0
            .remove(&connection)
            .map_or_else(Vec::new, |session| session.frames)
    }

    /// Stores `frame` if its session is deferred, or else calls `deliver` for the session's waiting
    /// frames and for `frame`. Only a few small frames wait, which bounds the memory.
    pub fn filter_frame(
        &mut self,
        connection: ConnectionId,
        frame: ClientFrame,
        mut deliver: impl FnMut(ClientFrame),
    ) {
        match self.0.get_mut(&connection) {
            None => {}
            Some(_) if matches!(frame, ClientFrame::Ping) => {}
            Some(session)
                if is_handshake_frame(&frame) && session.frames.len() < MAX_FRAME_COUNT =>
            {
                return session.frames.push(frame);
            }
            Some(_) => self
                .remove_session(connection)
                .into_iter()
                .for_each(&mut deliver),
        }
        deliver(frame);
    }

    /// Removes the sessions whose shard has a leader or whose deadline has passed, with their frames.
    pub fn take_ready_sessions(
        &mut self,
        now: Duration,
        has_leader: impl Fn(ShardId) -> bool,
    ) -> impl Iterator<Item = (ConnectionId, Vec<ClientFrame>)> {
        self.0
            .extract_if(.., move |_, session| {
                session.deadline <= now || has_leader(session.shard)
            })
            .map(|(connection, session)| (connection, session.frames))
    }
}

fn is_handshake_frame(frame: &ClientFrame) -> bool {
    match frame {
        ClientFrame::Open { .. } | ClientFrame::Barrier { .. } | ClientFrame::Subscribe(_) => true,
        ClientFrame::Offer(lengths) => lengths.len() <= MAX_OFFERED_ACTOR_COUNT,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filter_frames(sessions: &mut DeferredSessions, frames: &[ClientFrame]) -> Vec<ClientFrame> {
        let mut delivered = Vec::new();
        for frame in frames {
            sessions.filter_frame(1, frame.clone(), |frame| delivered.push(frame));
        }
        delivered
    }

    #[test]
    fn frames_other_than_pings_wait_for_a_leader_or_the_deadline() {
        for (now, has_leader) in [(Duration::ZERO, true), (MAX_DELAY, false)] {
            let mut sessions = DeferredSessions::default();
            sessions.add_session(1, 0, Duration::ZERO);
            let frames = [ClientFrame::Barrier { id: 1 }, ClientFrame::Ping];
            assert_eq!(filter_frames(&mut sessions, &frames), frames[1..]);
            assert_eq!(
                sessions
                    .take_ready_sessions(MAX_DELAY / 2, |_| false)
                    .count(),
                0
            );
            let ready = Vec::from_iter(sessions.take_ready_sessions(now, |_| has_leader));
            assert_eq!(ready, [(1, frames[..1].to_vec())]);
        }
    }

    #[test]
    fn excess_frames_end_the_delay_and_keep_their_order() {
        let mut sessions = DeferredSessions::default();
        sessions.add_session(1, 0, Duration::ZERO);
        let frames = Vec::from_iter((0..20).map(|id| ClientFrame::Barrier { id }));
        assert_eq!(filter_frames(&mut sessions, &frames), frames);
    }
}
