//! Reads the audit log. The leader of each shard filters its events.

use std::time::Duration;

use cdg_host::audit::{AuditEvent, HOUR_MS};
use cdg_node::{ShardId, ShardRequest, ShardResponse};
use cdg_wire::{ALL_PROJECTS, AccessRole, Identity, Refusal, ThreadName};
use serde::{Deserialize, Serialize};

use crate::admin::MAX_PAGE_BYTES;
use crate::inbox::Inbox;

/// An open session counts as a read again after this long.
pub(super) const SESSION_INTERVAL: Duration = Duration::from_secs(600);
/// The JSON of a page is larger than its stored form.
const MAX_SCAN_BYTES: usize = MAX_PAGE_BYTES / 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AuditFilter {
    pub thread: Option<String>,
    pub user: Option<String>,
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AuditRequest {
    pub shard: ShardId,
    /// The `next_key` of the previous page, or empty.
    pub start: Vec<u8>,
    pub filter: AuditFilter,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AuditPage {
    pub events: Vec<AuditEvent>,
    pub next_key: Option<Vec<u8>>,
}

impl AuditFilter {
    /// Returns the first and the last hour with an event that can stand for an access in the period.
    fn get_hours(&self) -> (u64, u64) {
        let since_ms =
            (self.since_ms.unwrap_or(0)).saturating_sub(SESSION_INTERVAL.as_millis() as u64);
        (
            since_ms / HOUR_MS,
            self.until_ms.unwrap_or(u64::MAX) / HOUR_MS,
        )
    }

    /// `event` is in one of [`Self::get_hours`].
    fn matches_event(&self, event: &AuditEvent) -> bool {
        let period = self.since_ms.unwrap_or(0)..=self.until_ms.unwrap_or(u64::MAX);
        self.user
            .as_ref()
            .is_none_or(|user| cdg_wire::is_same_user(user, &event.user))
            && (self.thread.is_none() || event.thread.is_none() || self.thread == event.thread)
            && (!event.action.is_erasure() || period.contains(&event.time_ms))
    }

    pub(super) fn parse_thread(&self) -> Result<Option<ThreadName>, Refusal> {
        let thread = self.thread.as_ref().map(|name| name.parse::<ThreadName>());
        thread
            .transpose()
            .map_err(|error| Refusal::Invalid(error.to_string()))
    }
}

/// Returns only the events of the projects in which `identity` has the admin role, and the backups.
pub(crate) async fn read_audit_page(
    inbox: &Inbox,
    identity: &Identity,
    request: AuditRequest,
) -> Result<AuditPage, Refusal> {
    let AuditRequest {
        shard,
        start,
        filter,
    } = request;
    match filter.parse_thread()? {
        Some(thread) => identity.check_role(thread.get_project(), AccessRole::Admin)?,
        None if identity
            .roles
            .values()
            .any(|role| *role == AccessRole::Admin) => {}
        None => identity.check_role(ALL_PROJECTS, AccessRole::Admin)?,
    }
    let (first_hour, last_hour) = filter.get_hours();
    let end = AuditEvent::build_hour_key(last_hour + 1);
    let scan = ShardRequest::Scan {
        shard,
        start: start
            .max(AuditEvent::build_hour_key(first_hour))
            .min(end.clone())
            .into(),
        end: Some(end.into()),
        max_bytes: MAX_SCAN_BYTES,
    };
    let ShardResponse::Page(page) = inbox.execute_request(scan).await? else {
        unreachable!("a scan is answered with a page")
    };
    let events = page
        .entries
        .iter()
        .map(|(_, value)| AuditEvent::decode(value));
    let mut events: Vec<_> = events.collect::<Option<_>>().ok_or_else(|| {
        Refusal::Invalid(format!(
            "shard {shard} has an audit event of an unknown format"
        ))
    })?;
    let is_visible = |name: &String| {
        (name.parse::<ThreadName>())
            .is_ok_and(|name| identity.has_role(name.get_project(), AccessRole::Admin))
    };
    events.retain(|event| {
        filter.matches_event(event) && event.thread.as_ref().is_none_or(is_visible)
    });
    Ok(AuditPage {
        events,
        next_key: page.next_key.map(Vec::from),
    })
}
