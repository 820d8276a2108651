//! Delays a session until the driver has approved its cluster.
//!
//! A store cannot tell a cluster from the restore that has replaced it. So the
//! session stores nothing, not even an acknowledgement, while another configured server may run that
//! other cluster. The members are requested in the session's first flight, so the usual case, in which
//! all configured servers are members, needs no further round trip or connection.

use bytes::Bytes;
use cdg_wire::{ClientFrame, ClusterIdentity, Request, Response, ServerFrame};

use super::SyncError;
use super::socket::Socket;

/// Blob requests count from 1.
const MEMBERS_REQUEST_ID: u64 = 0;
const MEMBERS_REQUEST: &[u8] = br#""get_members""#;

/// The cluster with which a store has opened a session.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnapprovedCluster {
    pub address: String,
    pub identity: ClusterIdentity,
    /// `None` if the store has not synced with any cluster.
    pub store_timeline: Option<u64>,
    /// The response to the administrative request `get_members`, unless that was refused.
    pub members: Option<Bytes>,
}

pub struct FirstSession {
    /// The identity in the `Opened` frame, and that frame.
    opened: Option<(ClusterIdentity, ServerFrame)>,
    members: Option<Option<Bytes>>,
    store_timeline: Option<u64>,
    pub approval: Option<Result<(), SyncError>>,
}

impl FirstSession {
    pub fn start(socket: &mut Socket, store_timeline: Option<u64>) -> Self {
        socket.send_frame(&ClientFrame::Request {
            id: MEMBERS_REQUEST_ID,
            request: Request::Admin(Bytes::from_static(MEMBERS_REQUEST)),
        });
        Self {
            opened: None,
            members: None,
            store_timeline,
            approval: None,
        }
    }

    pub fn get_cluster(&self, socket: &Socket) -> Option<UnapprovedCluster> {
        Some(UnapprovedCluster {
            identity: self.opened.as_ref()?.0,
            members: self.members.clone().filter(|_| self.approval.is_none())?,
            store_timeline: self.store_timeline,
            address: socket.address.clone(),
        })
    }

    /// Returns the next frame that the session may handle. `Opened` is returned only after the approval.
    pub fn receive_frame(&mut self, socket: &mut Socket) -> Result<Option<ServerFrame>, SyncError> {
        if let Some(approval) = self.approval.take() {
            return approval.map(|()| self.opened.take().map(|(_, frame)| frame));
        }
        loop {
            let frame = match self.opened {
                Some(_) => socket.receive_response()?,
                None => socket.receive_frame()?,
            };
            match frame {
                Some(ServerFrame::Opened(info)) => {
                    self.opened = Some((info.cluster, ServerFrame::Opened(info)));
                }
                Some(ServerFrame::Response {
                    id: MEMBERS_REQUEST_ID,
                    result,
                }) => {
                    self.members = Some(match result {
                        Ok(Response::Admin(payload)) => Some(payload),
                        _ => None,
                    });
                }
                frame => return Ok(frame),
            }
        }
    }
}
