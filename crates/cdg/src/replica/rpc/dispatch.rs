//! Passes each request to the handler of its method.

use std::time::Instant;

use cdg_client::{ErrorKind, Replica};
use cdg_graph::DeltaId;
use serde_json::value::RawValue;

use super::error::{Result, RpcError};
use super::input::{Line, MAX_LINE_BYTES};
use super::methods::{Handler, find_handler, get_branch_parameter};
use super::output::JsonObject;
use super::request::{Parameters, Request, find_request_id, parse_request};
use super::session::Session;
use super::writes::WriteCall;

impl Session {
    /// Runs one request and buffers its response.
    pub fn handle_line(&mut self, line: Line) {
        match line {
            Line::Complete(line) if line.trim_ascii().is_empty() => {}
            Line::Complete(line) => match parse_request(line) {
                Ok(request) => self.handle_request(request),
                Err(error) if error.is_parse_error() => {
                    self.output.push_response(RawValue::NULL, Err(error))
                }
                Err(error) => self.output.push_response(find_request_id(line), Err(error)),
            },
            Line::Oversized(prefix) => {
                let message = format!("the request exceeds the limit of {MAX_LINE_BYTES} bytes");
                let error = RpcError::new(ErrorKind::LimitExceeded, message);
                self.output
                    .push_response(find_request_id(prefix), Err(error));
            }
        }
        self.last_activity_time = Instant::now();
    }

    fn handle_request(&mut self, request: Request) {
        let parameters = request.params.unwrap_or_default();
        let (id, method) = (request.id, &request.method);
        match find_handler(method, &parameters) {
            Ok(Handler::Sync) => {
                if let Err(error) = self.start_sync(id, &parameters) {
                    self.send_response(id, Err(error));
                }
            }
            Ok(handler) => {
                let result = self.run_handler(method, handler, &parameters, true);
                self.respond_or_fetch(id, result, |session, delta| {
                    session.defer_request(id, method, handler, &parameters, delta)
                });
            }
            Err(error) => self.send_response(id, Err(error)),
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

    /// Buffers `result` as the response, unless it reports pending text and `start_fetch` succeeds.
    pub(super) fn respond_or_fetch(
        &mut self,
        id: Option<&RawValue>,
        result: Result<JsonObject>,
        start_fetch: impl FnOnce(&mut Self, DeltaId) -> Result<()>,
    ) {
        let Some(delta) = result
            .as_ref()
            .err()
            .and_then(|error| error.missing_transcript)
        else {
            return self.send_response(id, result);
        };
        if let Err(error) = start_fetch(self, delta) {
            self.send_response(id, Err(error));
        }
    }

    fn send_response(&mut self, id: Option<&RawValue>, result: Result<JsonObject>) {
        match (id, result) {
            (Some(id), result) => self.output.push_response(id, result),
            (None, Err(error)) => tracing::warn!(?error, "refused a request that has no id"),
            (None, Ok(_)) => {}
        }
        self.publish_change();
    }

    /// Runs `operation` on the branch that the parameter `name` selects, or else on the current one.
    pub(super) fn use_branch<T>(
        &mut self,
        parameters: &Parameters,
        name: &str,
        operation: impl FnOnce(&mut Replica) -> Result<T>,
    ) -> Result<T> {
        let Some(branch) = parameters.get_optional::<String>(name)? else {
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
