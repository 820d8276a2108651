//! Announcements: how every node learns each group's leader, replica set and health.

use raft::INVALID_ID;

use super::Group;
use crate::NodeId;
use crate::config::ANNOUNCEMENT_TICKS;
use crate::context::Context;
use crate::format::packet::{Announcement, Message};

const ROUTE_TIMEOUT_TICKS: u64 = 3 * ANNOUNCEMENT_TICKS;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Health {
    /// The leader accepts proposals.
    pub is_serving: bool,
    /// The replicas and witnesses are the intended ones, and all have recovered and caught up.
    pub is_healthy: bool,
}

pub(super) struct Route {
    leader: NodeId,
    term: u64,
    health: Health,
    membership_index: u64,
    received_tick: u64,
}

impl Group {
    /// The node that serves the group, or is about to.
    pub fn get_leader(&self, context: &Context) -> Option<NodeId> {
        let route = self.get_route(context);
        match self.raft.leader_id {
            leader if leader == self.raft.id && self.is_serving() => Some(leader),
            leader if leader == self.raft.id => self.raft.lead_transferee,
            INVALID_ID => route.map(|route| route.leader),
            leader => Some(route.map_or(leader, |route| route.leader)),
        }
    }

    pub fn get_health(&self, context: &Context) -> Health {
        if self.leadership.is_some() {
            return self.compute_health(context);
        }
        let mut health = self
            .get_route(context)
            .map(|route| route.health)
            .unwrap_or_default();
        health.is_healthy &= self.matches_target(context)
            && self
                .replicas
                .list_members()
                .all(|node| context.peers.is_reachable(node))
            && (!self.is_member() || self.has_reached_floor());
        health
    }

    /// The log index of the oldest membership that a future replica set can follow; 0 if unknown.
    pub fn get_membership_index(&self, context: &Context) -> u64 {
        match &self.leadership {
            Some(_) if self.can_propose_replicas() => context.membership_index,
            Some(_) => 0,
            None => self
                .get_route(context)
                .map_or(0, |route| route.membership_index),
        }
    }

    pub fn handle_announcement(
        &mut self,
        context: &mut Context,
        leader: NodeId,
        announcement: Announcement,
    ) {
        let Announcement {
            replicas,
            term,
            replicated_index,
            membership_index,
            is_serving,
            is_healthy,
            load,
        } = announcement;
        self.adopt_replicas(context, &replicas);
        if self
            .get_route(context)
            .is_none_or(|route| route.term <= term)
        {
            let health = Health {
                is_serving,
                is_healthy,
            };
            self.route = Some(Route {
                leader,
                term,
                health,
                membership_index,
                received_tick: context.tick,
            });
            self.load = load;
            self.truncate_log(context, replicated_index);
        }
    }

    pub(super) fn request_announcement(&mut self) {
        if let Some(leadership) = &mut self.leadership {
            leadership.announced_health = None;
        }
    }

    pub(super) fn announce(&mut self, context: &mut Context) {
        let health = self.compute_health(context);
        let replicated_index = self.get_replicated_index(|_| true).unwrap_or(0);
        self.truncate_log(context, replicated_index);
        let announcement = Announcement {
            replicas: self.replicas.clone(),
            term: self.raft.term,
            replicated_index,
            membership_index: self.get_membership_index(context),
            is_serving: health.is_serving,
            is_healthy: health.is_healthy,
            load: self.load,
        };
        context
            .peers
            .broadcast(&self.create_envelope(Message::Announcement(announcement)));
        if let Some(leadership) = &mut self.leadership {
            leadership.announced_health = Some(health);
        }
    }

    /// Drops what the last announcement said about `peer`, which has stopped or restarted.
    pub(super) fn invalidate_route(&mut self, peer: NodeId) {
        self.route.take_if(|route| route.leader == peer);
        if let Some(route) = &mut self.route {
            route.health.is_healthy &= !self.replicas.has_member(peer);
        }
    }

    pub(super) fn compute_health(&self, context: &Context) -> Health {
        let is_serving = self.is_serving();
        let is_healthy = is_serving
            && self.matches_target(context)
            && self.has_chosen_witnesses(context)
            && self
                .replicas
                .list_members()
                .all(|node| self.is_caught_up(context, node));
        Health {
            is_serving,
            is_healthy,
        }
    }

    fn get_route(&self, context: &Context) -> Option<&Route> {
        self.route.as_ref().filter(|route| {
            // A removed replica may keep the term of a failed campaign, which no leader ever reaches.
            (route.term >= self.raft.term || !self.is_member())
                && context.tick - route.received_tick < ROUTE_TIMEOUT_TICKS
                && context.peers.is_reachable(route.leader)
        })
    }
}
