//! Requests that need pending text. They wait for it without the session lock, and then run again.
//!
//! A read keeps the version at which it first ran, so later requests can overtake it. A write keeps
//! its position: no later request starts before it ends.

use std::sync::mpsc::channel;
use std::time::Instant;

use cdg_client::{ErrorKind, TranscriptFetcher};
use cdg_graph::DeltaId;

use super::error::{Result, RpcError};
use super::event::Event;
use super::output::Recipient;
use super::parameters::Parameters;
use super::reads::open_version;
use super::session::{Handler, Session, WaitingRequest};

impl Session {
    /// Prepares a request whose first attempt has lacked pending text for a later attempt.
    pub(super) fn defer_request(
        &mut self,
        method: &str,
        handler: Handler,
        parameters: &Parameters,
    ) -> Result<WaitingRequest> {
        let (completion, receiver) = channel();
        let mut owned_parameters = parameters.to_owned_parameters();
        if let Handler::Write(_) = handler {
            self.waiting_write = Some(receiver);
        } else {
            let version = self.use_branch(parameters, "branch", |replica| match method {
                "get_message" => Ok(replica.read()?.get_graph().get_frontier()),
                _ => Ok(open_version(replica, parameters)?.1),
            })?;
            owned_parameters.set_version(&version);
        }
        Ok(WaitingRequest {
            recipient: None,
            method: method.to_owned(),
            handler,
            parameters: owned_parameters,
            fetcher: (parameters.get_timeout()?.map(TranscriptFetcher::new)).unwrap_or_default(),
            _completion: completion,
        })
    }

    /// Starts to fetch the text of `delta`. It takes `recipient` only if it succeeds.
    pub(super) fn start_fetch(
        &mut self,
        mut request: WaitingRequest,
        recipient: &mut Option<Recipient>,
        delta: DeltaId,
    ) -> Result<()> {
        let (store, events) = (self.replica.get_store().clone(), self.events.clone());
        let key = (self.waiting_requests.last_key_value()).map_or(0, |(key, _)| key + 1);
        let driver = self.get_driver().map_err(|error| {
            let message = format!("cannot fetch the text of delta {delta}: {}", error.message);
            RpcError::new(ErrorKind::Unavailable, message)
        })?;
        request
            .fetcher
            .start_fetch(driver, store, delta, move |result| {
                // The receiver is gone only when the process is exiting after a failure.
                events.send(Event::FetchFinished(key, result)).ok();
            })?;
        request.recipient = recipient.take();
        self.waiting_requests.insert(key, request);
        Ok(())
    }

    pub fn finish_fetch(&mut self, key: u64, result: std::result::Result<(), cdg_client::Error>) {
        let mut request = self
            .waiting_requests
            .remove(&key)
            .expect("a fetch finishes once");
        let recipient = request.recipient.take();
        let (method, handler) = (&request.method, request.handler);
        let parameters = request.parameters.borrow_parameters();
        let result = match result {
            Ok(()) => self.run_handler(method, handler, &parameters, true),
            Err(_) if method == "append_message" => {
                self.run_handler(method, handler, &parameters, false)
            }
            Err(error) => Err(error.into()),
        };
        self.last_activity_time = Instant::now();
        self.respond_or_fetch(recipient, result, |_| Ok(request));
    }
}
