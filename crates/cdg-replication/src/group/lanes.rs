//! Keeps a group's backlog off the connection that carries the live edits of all other groups.
//!
//! A follower rejects an append that overtakes an earlier one, so all of a group's appends for one
//! follower share a lane. See `journal/storm-acknowledgements.md`.

use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Group;
use crate::config::MIN_BACKLOG_ENTRY_BYTES;
use crate::context::Context;

impl Group {
    /// Returns whether `message` travels on [`crate::Lane::Backlog`]. Call it in the order of sending.
    ///
    /// The lane changes when the follower has acknowledged all earlier appends. A busy group may never
    /// be in that state, so a node with a backlog moves it at once, at the risk of one rejection.
    pub(super) fn is_backlog_append(&mut self, context: &Context, message: &RaftMessage) -> bool {
        if message.msg_type != MessageType::MsgAppend {
            return false;
        }
        let is_large =
            (message.entries.iter()).any(|entry| entry.data.len() >= MIN_BACKLOG_ENTRY_BYTES);
        let is_idle = self.get_matched_index(message.to) >= message.index;
        let Some(leadership) = &mut self.leadership else {
            return false;
        };
        let (followers, has_backlog) = (
            &mut leadership.backlog_followers,
            context.peers.has_backlog(),
        );
        let was_backlog = followers.contains(&message.to);
        let is_backlog = match was_backlog {
            true => is_large || !is_idle,
            false => is_large && (is_idle || has_backlog),
        };
        if is_backlog && !was_backlog {
            followers.push(message.to);
        } else if was_backlog && !is_backlog {
            followers.retain(|&node| node != message.to);
        }
        is_backlog
    }
}
