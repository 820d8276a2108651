//! Passes each request to the handler of its method.

use std::time::Instant;

use cdg_client::{ErrorKind, Replica};
use serde_json::value::RawValue;

use super::error::{Result, RpcError};
use super::methods::{find_handler, get_branch_parameter};
use super::output::{JsonObject, Recipient};
use super::parameters::Parameters;
use super::request::{Request, find_request_id, parse_request};
use super::session::{Handler, Session, WaitingRequest};
use super::writes::WriteCall;

impl Session {
    /// Buffers `error` as the response to the invalid request in `bytes`, or to one that starts so.
    pub fn refuse_request(&mut self, bytes: &[u8], error: RpcError) {
        let id = match error.is_parse_error() {
            true => RawValue::NULL,
            false => find_request_id(bytes),
        };
        let recipient = self.output.add_recipient(id);
        self.output.push_response(Some(recipient), Err(error));
    }

    /// Runs the request in `bytes` and buffers its response.
    pub fn handle_request(&mut self, bytes: &[u8]) {
        match parse_request(bytes) {
            Ok(request) => self.run_request(request),
            Err(error) => self.refuse_request(bytes, error),
        }
        self.last_activity_time = Instant::now();
    }

    fn run_request(&mut self, request: Request) {
        let (method, parameters) = (&request.method, request.params.unwrap_or_default());
        let mut recipient = request.id.map(|id| self.output.add_recipient(id));
        match find_handler(method, &parameters) {
            Ok(_) if request.has_invalid_parameters => {
                let message = "`params` must be an object of named parameters";
                let error = RpcError::new(ErrorKind::InvalidArgument, message);
                self.send_response(recipient, Err(error));
            }
            Ok(Handler::Sync) => {
                if let Err(error) = self.start_sync(&mut recipient, &parameters) {
                    self.send_response(recipient, Err(error));
                }
            }
            Ok(handler) => {
                let result = self.run_handler(method, handler, &parameters, true);
                self.respond_or_fetch(recipient, result, |session| {
                    session.defer_request(method, handler, &parameters)
                });
            }
            Err(error) => self.send_response(recipient, Err(error)),
        }
    }

    pub(super) fn run_handler(
        &mut self,
        method: &str,
        handler: Handler,
        parameters: &Parameters,
        can_fetch: bool,
    ) -> Result<JsonObject> {
        match handler {
            Handler::Read(read) => {
                self.use_branch(parameters, "branch", |replica| read(replica, parameters))
            }
            Handler::Write(write) => {
                let can_fetch = can_fetch
                    && parameters.list_names().any(|name| name == "external_id")
                    && (self.driver.as_ref())
                        .is_some_and(|driver| driver.get_status().is_connected);
                self.run_write(method, parameters, |call| {
                    call.can_fetch = can_fetch;
                    write(call)
                })
            }
            Handler::Session(handle) => handle(self, parameters),
            Handler::Sync => unreachable!("a sync has no immediate result"),
        }
    }

    /// Buffers `result` as the response, unless it reports pending text. The request that `defer`
    /// returns then waits for that text.
    pub(super) fn respond_or_fetch(
        &mut self,
        mut recipient: Option<Recipient>,
        result: Result<JsonObject>,
        defer: impl FnOnce(&mut Self) -> Result<WaitingRequest>,
    ) {
        let Some(delta) = result
            .as_ref()
            .err()
            .and_then(|error| error.missing_transcript)
        else {
            return self.send_response(recipient, result);
        };
        let result =
            defer(self).and_then(|request| self.start_fetch(request, &mut recipient, delta));
        if let Err(error) = result {
            self.send_response(recipient, Err(error));
        }
    }

    fn send_response(&mut self, recipient: Option<Recipient>, result: Result<JsonObject>) {
        self.output.push_response(recipient, result);
        self.publish_change();
    }

    /// Runs `operation` on the branch that the parameter `name` selects, or else on the current one.
    pub(super) fn use_branch<T>(
        &mut self,
        parameters: &Parameters,
        name: &str,
        operation: impl FnOnce(&mut Replica) -> Result<T>,
    ) -> Result<T> {
        let Some(branch) = parameters.get_branch(name)? else {
            return operation(&mut self.replica);
        };
        self.replica.read()?.get_head(&branch)?;
        self.replica.use_branch(&branch, operation)
    }

    pub(super) fn run_write(
        &mut self,
        method: &str,
        parameters: &Parameters,
        write: impl FnOnce(&mut WriteCall) -> Result<JsonObject>,
    ) -> Result<JsonObject> {
        let branch_parameter = get_branch_parameter(method);
        let request = parameters.get_write_request(method, branch_parameter)?;
        let mut known_lengths = std::mem::take(&mut self.known_lengths);
        let result = self.use_branch(parameters, branch_parameter, |replica| {
            write(&mut WriteCall {
                replica,
                parameters,
                request,
                can_fetch: false,
                known_lengths: &mut known_lengths,
            })
        });
        self.known_lengths = known_lengths;
        self.has_unflushed_write |= result.is_ok();
        result
    }
}
