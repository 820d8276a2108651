//! Parses a request line.

use cdg_client::ErrorKind;
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::error::{INVALID_REQUEST, PARSE_ERROR, Result, RpcError};
use super::parameters::Parameters;

const MAX_BATCH_REQUEST_COUNT: usize = 65_536;

#[derive(Deserialize)]
pub struct Request<'a, P = Parameters<'a>> {
    jsonrpc: String,
    /// `None` for a notification, which gets no response.
    #[serde(borrow, default, deserialize_with = "deserialize_id")]
    pub id: Option<&'a RawValue>,
    pub method: String,
    pub params: Option<P>,
    /// Whether `params` was an array with elements, or had a name that is not Unicode. No method takes those.
    #[serde(skip)]
    pub has_invalid_parameters: bool,
}

fn create_refusal(code: i32, message: impl ToString) -> RpcError {
    RpcError::new(ErrorKind::InvalidArgument, message).with_code(code)
}

/// Returns the requests of `line` if it is a batch. Each may still be invalid.
pub fn parse_batch(line: &[u8]) -> Result<Option<Vec<&RawValue>>> {
    if !line.trim_ascii_start().starts_with(b"[") {
        return Ok(None);
    }
    let create_parse_error =
        |error| create_refusal(PARSE_ERROR, format!("the batch is not JSON: {error}"));
    // This list takes no memory.
    let elements: Vec<IgnoredAny> = serde_json::from_slice(line).map_err(create_parse_error)?;
    match elements.len() {
        0 => Err(create_refusal(
            INVALID_REQUEST,
            "a batch must have a request",
        )),
        1..=MAX_BATCH_REQUEST_COUNT => serde_json::from_slice(line).map_err(create_parse_error),
        count => Err(RpcError::new(
            ErrorKind::LimitExceeded,
            format!("the batch has {count} requests, above the limit of {MAX_BATCH_REQUEST_COUNT}"),
        )),
    }
}

pub fn parse_request(line: &[u8]) -> Result<Request<'_>> {
    let text = str::from_utf8(line).map_err(|error| {
        create_refusal(PARSE_ERROR, format!("the request is not UTF-8: {error}"))
    })?;
    let is_object = text.trim_start().starts_with('{');
    match serde_json::from_str::<Request>(text) {
        Ok(request) if is_object && request.jsonrpc == "2.0" => return Ok(request),
        _ => {}
    }
    // Only an unusual request is parsed again, to name the outermost defect.
    serde_json::from_str::<IgnoredAny>(text).map_err(|error| {
        create_refusal(PARSE_ERROR, format!("the request is not JSON: {error}"))
    })?;
    let message = match serde_json::from_str::<Request<&RawValue>>(text) {
        _ if !is_object => "a request must be a JSON object".to_owned(),
        Err(error) => format!("invalid request: {error}"),
        Ok(request) if request.jsonrpc != "2.0" => "`jsonrpc` must be \"2.0\"".to_owned(),
        Ok(request) => {
            let parameters = request.params.unwrap_or(RawValue::NULL).get();
            if parameters.starts_with(['[', '{']) {
                return Ok(Request {
                    jsonrpc: request.jsonrpc,
                    id: request.id,
                    method: request.method,
                    params: None,
                    has_invalid_parameters: serde_json::from_str::<[(); 0]>(parameters).is_err(),
                });
            }
            "`params` must be an object of named parameters".to_owned()
        }
    };
    Err(create_refusal(INVALID_REQUEST, message))
}

/// Returns the `id` of a request that is invalid or cut short, or `null` if it has no valid one.
pub fn find_request_id(line: &[u8]) -> &RawValue {
    struct IdFinder<'a, 'de>(&'a mut &'de RawValue);

    impl<'de> Visitor<'de> for IdFinder<'_, 'de> {
        type Value = ();

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a request object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> std::result::Result<(), A::Error> {
            while let Some((key, value)) = map.next_entry::<String, &RawValue>()? {
                if key == "id" && is_valid_id(value) {
                    *self.0 = value;
                    break;
                }
            }
            Ok(())
        }
    }

    let mut id = RawValue::NULL;
    // The line is known to be invalid; only the members before the defect matter.
    serde_json::Deserializer::from_slice(line)
        .deserialize_map(IdFinder(&mut id))
        .ok();
    id
}

fn is_valid_id(id: &RawValue) -> bool {
    !id.get().starts_with(['{', '[', 't', 'f'])
}

/// Unlike the derived code, keeps an `id` of `null` apart from an absent one.
fn deserialize_id<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> std::result::Result<Option<&'de RawValue>, D::Error> {
    let id = Deserialize::deserialize(deserializer)?;
    if !is_valid_id(id) {
        return Err(serde::de::Error::custom(
            "`id` must be a string, a number or null",
        ));
    }
    Ok(Some(id))
}
