//! Parses a request line, and gives typed access to its named parameters.

use std::collections::BTreeMap;

use cdg_client::{ErrorKind, WriteRequest};
use cdg_core::Unit;
use cdg_graph::{DeltaId, Frontier};
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::error::{INVALID_REQUEST, PARSE_ERROR, Result, RpcError};
use super::spool::write_json;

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

/// Named parameters whose values are parsed on demand. A `null` value counts as absent.
#[derive(Default, Deserialize)]
#[serde(transparent)]
pub struct Parameters<'a>(#[serde(borrow)] BTreeMap<String, &'a RawValue>);

/// Parameters that outlive their request line.
pub struct OwnedParameters(BTreeMap<String, Box<RawValue>>);

impl OwnedParameters {
    pub fn borrow_parameters(&self) -> Parameters<'_> {
        Parameters(
            self.0
                .iter()
                .map(|(name, value)| (name.clone(), &**value))
                .collect(),
        )
    }

    pub fn set_version(&mut self, version: &Frontier) {
        let value = serde_json::value::to_raw_value(version).expect("a version is serializable");
        self.0.insert("version".into(), value);
    }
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

impl<'a> Parameters<'a> {
    pub fn to_owned_parameters(&self) -> OwnedParameters {
        OwnedParameters(
            self.0
                .iter()
                .map(|(name, &value)| (name.clone(), value.to_owned()))
                .collect(),
        )
    }

    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        self.0
            .iter()
            .filter(|(_, value)| value.get() != "null")
            .map(|(name, _)| name.as_str())
    }

    pub fn get_optional<T: Deserialize<'a>>(&self, name: &str) -> Result<Option<T>> {
        let value = self.0.get(name).copied().unwrap_or(RawValue::NULL);
        serde_json::from_str(value.get()).map_err(|error| {
            RpcError::new(
                ErrorKind::InvalidArgument,
                format!("invalid parameter `{name}`: {error}"),
            )
        })
    }

    pub fn get_required<T: Deserialize<'a>>(&self, name: &str) -> Result<T> {
        self.get_optional(name)?.ok_or_else(|| {
            RpcError::new(
                ErrorKind::InvalidArgument,
                format!("missing parameter `{name}`"),
            )
        })
    }

    pub fn get_string(&self, name: &str) -> Result<String> {
        self.get_required(name)
    }

    pub fn get_id(&self, name: &str) -> Result<DeltaId> {
        parse_id(name, &self.get_string(name)?)
    }

    pub fn get_optional_id(&self, name: &str) -> Result<Option<DeltaId>> {
        self.get_optional::<String>(name)?
            .map(|text| parse_id(name, &text))
            .transpose()
    }

    pub fn get_version(&self) -> Result<Option<Frontier>> {
        self.get_optional_version("version")
    }

    pub fn get_optional_version(&self, name: &str) -> Result<Option<Frontier>> {
        let ids = self.get_optional::<Vec<String>>(name)?;
        ids.map(|ids| ids.iter().map(|id| parse_id(name, id)).collect())
            .transpose()
    }

    /// Returns the identity of a call of `method` that has a `request_id`. It does not depend on the
    /// JSON's formatting, or on whether `branch_parameter` names the branch.
    pub fn get_write_request(
        &self,
        method: &str,
        branch_parameter: &str,
    ) -> Result<Option<WriteRequest>> {
        let Some(id) = self.get_optional::<String>("request_id")? else {
            return Ok(None);
        };
        let mut content = method.as_bytes().to_vec();
        for name in self.list_names().filter(|name| *name != branch_parameter) {
            write_json(
                &mut content,
                (name, self.get_required::<serde_json::Value>(name)?),
            );
        }
        Ok(Some(WriteRequest::new(&id, &content)))
    }

    pub fn get_unit(&self) -> Result<Unit> {
        Ok(self.get_optional("unit")?.unwrap_or_default())
    }
}

/// IDs are opaque to callers, so a malformed one is simply one that names no delta.
fn parse_id(name: &str, text: &str) -> Result<DeltaId> {
    text.parse().map_err(|error| {
        RpcError::new(
            ErrorKind::NotFound,
            format!("parameter `{name}` names no delta: {error}"),
        )
    })
}
