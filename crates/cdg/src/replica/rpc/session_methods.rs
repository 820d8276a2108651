//! The methods that concern more than the session's replica.

use cdg_client::sync::SyncDriver;
use serde::Deserialize;

use super::error::Result;
use super::event::Event;
use super::output::JsonObject;
use super::parameters::Parameters;
use super::reads::open_version;
use super::session::Session;
use super::subscription::Subscription;
use super::writes;

#[derive(Deserialize)]
pub struct SwitchParameter {
    switch: Option<bool>,
}

#[derive(Deserialize)]
pub struct SwitchBranch {
    branch: String,
}

impl Session {
    pub fn create_branch(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let should_switch = parameters
            .parse::<SwitchParameter>()?
            .switch
            .unwrap_or(true);
        let result = self.run_write("create_branch", parameters, writes::create_branch)?;
        if should_switch {
            self.switch_branch(parameters)?;
        }
        Ok(result)
    }

    pub fn switch_branch(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let SwitchBranch { branch } = parameters.parse()?;
        let version = self.replica.switch_branch(&branch)?;
        Ok(JsonObject::default().with("version", version))
    }

    pub fn subscribe(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let events = self.events.clone();
        let listener = self.replica.get_store().add_listener(move |commit| {
            if commit.new_delta_count > 0 {
                events.send(Event::StoreChanged).ok();
            }
        });
        let previous = self.subscription.as_ref();
        self.subscription = Some(Subscription::new(
            &mut self.replica,
            parameters,
            previous,
            listener,
        )?);
        Ok(JsonObject::default())
    }

    pub fn unsubscribe(&mut self, _: &Parameters) -> Result<JsonObject> {
        self.subscription = None;
        Ok(JsonObject::default())
    }

    /// Also hands the hash to the next sync, in which the host compares it with other replicas'.
    pub fn get_state_hash(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let version = self.use_branch(parameters, "branch", |replica| {
            Ok(open_version(replica, parameters)?.1)
        })?;
        let (hash, report) = self.replica.compute_state_hash(&version)?;
        if let Some((driver, report)) = self.driver.as_ref().zip(report) {
            driver.report_state_hash(report);
        }
        Ok(JsonObject::default()
            .with("hash", hash)
            .with("version", version))
    }

    pub fn get_status(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        // The counts come first, so that every counted delta is visible at the reported version.
        let counts = self.replica.get_store().get_counts()?;
        let status = self
            .driver
            .as_ref()
            .map(SyncDriver::get_status)
            .unwrap_or_default();
        let mut result = self.use_branch(parameters, "branch", |replica| {
            Ok(JsonObject::default()
                .with("version", replica.get_head()?)
                .with("branch", replica.get_branch()))
        })?;
        let head_view = self.replica.get_head_view_status();
        if head_view != Default::default() {
            result = result.with("head_view", head_view);
        }
        Ok(result
            .with("delta_count", counts.delta_count)
            .with("unacknowledged_count", counts.unacknowledged_count)
            .with("pending_transcript_bytes", counts.pending_transcript_bytes)
            .with("connected", status.is_connected)
            .with(
                "sync_error",
                status.last_error.map(|error| error.to_string()),
            )
            .with("hash_mismatch_count", status.hash_mismatch_count))
    }
}
