//! The cluster version, which decides what nodes may write.
//!
//! It is not a log entry. Every packet names its sender's version, and the receiver adopts a higher one
//! before it handles the messages. The driver makes it durable before any later record. So data of a
//! version reaches no process and no disk that lacks the version, whichever group it belongs to, and
//! an old or empty disk has it again before its recovery can end.

use cdg_wire::Version;

use super::Replication;
use crate::format::packet::Header;
use crate::{Output, UpgradeError};

impl Replication {
    pub fn get_version(&self) -> Version {
        self.context.get_version()
    }

    /// Raises the version to [`Version::LATEST`] if every member supports that. Call it on the membership
    /// leader, after a confirmed read. It cannot be undone.
    pub fn finish_upgrade(&mut self) -> Result<(), UpgradeError> {
        let peers = &self.context.peers;
        if self.get_version() < Version::LATEST {
            for (node, _) in self.context.membership.list_peers() {
                let versions = peers.get_versions(node);
                match versions.filter(|_| peers.is_reachable(node)) {
                    None => return Err(UpgradeError::UnreachableNode(node)),
                    Some(versions) if versions.latest < Version::LATEST => {
                        let version = versions.latest;
                        return Err(UpgradeError::OutdatedNode { node, version });
                    }
                    Some(_) => {}
                }
            }
        }
        self.raise_version(Version::LATEST);
        Ok(())
    }

    /// Adopts the version of a packet. Returns false if its sender cannot read this node's version.
    pub(super) fn negotiate_version(&mut self, header: &Header) -> bool {
        if header.versions.latest < self.get_version() {
            self.context.peers.record_outdated_process(header);
            return false;
        }
        self.raise_version(header.versions.active);
        true
    }

    fn raise_version(&mut self, version: Version) {
        if self.context.peers.raise_version(version) {
            tracing::info!(%version, "raised the cluster version");
            self.context
                .outputs
                .push_back(Output::VersionRaised(version));
        }
    }
}
