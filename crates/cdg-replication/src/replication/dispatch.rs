//! Admits packets, and passes their messages to the groups.

use bytes::Bytes;

use super::Replication;
use crate::format::packet::{Envelope, Header, Message, PacketReader};
use crate::incarnation::Incarnation;
use crate::peers::Admission;
use crate::{NodeId, Output, PacketError};

impl Replication {
    /// Handles a packet that a peer emitted in [`Output::Send`], on any lane.
    pub fn handle_packet(&mut self, packet: Bytes) -> Result<(), PacketError> {
        let (header, mut reader) = PacketReader::open(&self.context.config, &packet)?;
        if !self.negotiate_version(&header) {
            return Ok(());
        }
        self.check_own_incarnation(header.receiver_incarnation);
        if self.is_superseded {
            return Ok(());
        }
        self.adopt_incarnations(&header);
        let peer = header.sender;
        match self.context.peers.admit_packet(&header) {
            Admission::Rejected => return Ok(()),
            Admission::Accepted => {}
            Admission::NewSession => {
                self.update_groups(|group, context| group.handle_new_session(context, peer))
            }
        }
        while let Some(envelope) = reader.read_envelope()? {
            let context = &mut self.context;
            match envelope.message {
                Message::Ping(ping) => context.peers.handle_ping(peer, ping),
                Message::Pong { time_ms } => context
                    .peers
                    .record_round_trip(peer, context.time_ms.saturating_sub(time_ms)),
                Message::ForceRecover { command_id } => self.allow_forced_recovery(command_id),
                Message::DiskUsage(usage) => self.handle_disk_usage(peer, usage),
                _ => self.handle_group_message(peer, envelope),
            }
        }
        Ok(())
    }

    /// Compares this process with the `highest` incarnation of its node that a peer knows.
    fn check_own_incarnation(&mut self, highest: Incarnation) {
        let (node, context) = (self.context.config.node_id, &mut self.context);
        let own = context.peers.get_incarnation(node);
        if self.is_superseded || highest <= own {
            return;
        }
        let number = highest.number;
        if context.peers.has_accepted_packet() {
            self.is_superseded = true;
            context.outputs.push_back(Output::Superseded { number });
        } else {
            // The disk is old or empty, or was replaced. Recovery has not begun, so this equals a new start.
            context.restart_above(number);
            self.update_groups(|group, _| group.cancel_resumption());
        }
    }

    fn adopt_incarnations(&mut self, header: &Header) {
        for (&node, &incarnation) in header
            .incarnations
            .iter()
            .chain([(&header.sender, &header.incarnation)])
        {
            if node != self.context.config.node_id
                && self.context.raise_incarnation(node, incarnation)
            {
                self.update_groups(|group, _| group.handle_peer_restarted(node));
            }
        }
    }

    fn handle_group_message(&mut self, peer: NodeId, envelope: Envelope) {
        self.dirty_groups.insert(envelope.group);
        let (context, group) = (&mut self.context, &mut self.groups[envelope.group as usize]);
        let is_diverged = group.compare_history(peer, &envelope.history);
        match envelope.message {
            Message::Query(query) => group.handle_query(context, peer, &query),
            Message::Report(report) => group.handle_report(context, peer, envelope.history, report),
            Message::ChunkPoll { request_id } => group.handle_chunk_poll(context, peer, request_id),
            Message::NoChunk { request_id } => group.cancel_chunk_request(request_id),
            _ if is_diverged => {}
            Message::Raft { mut message, roles } => {
                (message.from, message.to) = (peer, context.config.node_id);
                group.handle_raft_message(context, message, roles);
            }
            Message::Announcement(announcement) => {
                group.handle_announcement(context, peer, announcement)
            }
            Message::TransferOffer(offer) => {
                group.handle_transfer_offer(context, peer, offer);
                self.needs_transfer_scheduling = true;
            }
            Message::ChunkRequest {
                request_id,
                position,
                range,
            } => {
                group.handle_chunk_request(context, peer, request_id, position, range);
            }
            Message::Chunk(chunk) => {
                group.handle_chunk(context, chunk);
                self.needs_transfer_scheduling = true;
            }
            Message::Ping(_)
            | Message::Pong { .. }
            | Message::ForceRecover { .. }
            | Message::DiskUsage(_) => {}
        }
    }
}
