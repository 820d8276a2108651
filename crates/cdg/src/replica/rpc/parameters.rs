//! The named parameters of a request, and the groups of them that several methods take.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use cdg_client::{ErrorKind, WriteRequest};
use cdg_core::Unit;
use cdg_graph::{DeltaId, Frontier};
use serde::Deserialize;
use serde::de::value::MapDeserializer;
use serde_aux::serde_introspection::serde_introspect;
use serde_json::value::RawValue;

use super::error::{Result, RpcError};
use super::spool::write_json;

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

impl<'a> Parameters<'a> {
    pub fn to_owned_parameters(&self) -> OwnedParameters {
        OwnedParameters(
            self.0
                .iter()
                .map(|(name, &value)| (name.clone(), value.to_owned()))
                .collect(),
        )
    }

    fn list_values(&self) -> impl Iterator<Item = (&str, &'a RawValue)> {
        let values = self.0.iter().map(|(name, &value)| (name.as_str(), value));
        values.filter(|(_, value)| value.get() != "null")
    }

    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        self.list_values().map(|(name, _)| name)
    }

    /// Parses the parameters that are fields of the struct `T`.
    pub fn parse<T: Deserialize<'a>>(&self) -> Result<T> {
        let (names, current) = (serde_introspect::<T>(), Cell::new(None));
        let mut values = self.list_values().filter(|(name, _)| names.contains(name));
        let values = std::iter::from_fn(|| {
            current.set(values.next());
            current.get()
        });
        T::deserialize(MapDeserializer::new(values)).map_err(|error| match current.get() {
            Some((name, value)) => describe_invalid_value(name, value, &error),
            None => RpcError::new(
                ErrorKind::InvalidArgument,
                error.to_string().replace("field", "parameter"),
            ),
        })
    }

    /// Returns the identity of a call of `method` that has a `request_id`. It does not depend on the
    /// JSON's formatting, or on whether `branch_parameter` names the branch.
    pub fn get_write_request(
        &self,
        method: &str,
        branch_parameter: &str,
    ) -> Result<Option<WriteRequest>> {
        let Some(id) = self.parse::<RequestIdParameter>()?.request_id else {
            return Ok(None);
        };
        let mut content = method.as_bytes().to_vec();
        for (name, value) in self
            .list_values()
            .filter(|(name, _)| *name != branch_parameter)
        {
            let value = serde_json::Value::deserialize(value)
                .map_err(|error| describe_invalid_value(name, value, &error))?;
            write_json(&mut content, (name, value));
        }
        Ok(Some(WriteRequest::new(&id, &content)))
    }

    /// Returns the value of the parameter `name`, which selects the branch of a call.
    pub fn get_branch(&self, name: &str) -> Result<Option<String>> {
        let value = self.0.get(name).copied().unwrap_or(RawValue::NULL);
        Deserialize::deserialize(value).map_err(|error| describe_invalid_value(name, value, &error))
    }

    pub fn get_version(&self) -> Result<Option<Frontier>> {
        Ok(self.parse::<VersionParameter>()?.version)
    }

    pub fn get_unit(&self) -> Result<Unit> {
        Ok(self.parse::<UnitParameter>()?.unit.unwrap_or_default())
    }

    pub fn get_timeout(&self) -> Result<Option<Duration>> {
        Ok((self.parse::<TimeoutParameter>()?.timeout_ms).map(Duration::from_millis))
    }
}

/// IDs are opaque to callers, so a malformed one is simply one that names no delta.
fn describe_invalid_value(name: &str, value: &RawValue, error: &serde_json::Error) -> RpcError {
    let has_id_type = match name {
        "since" | "version" => Vec::<String>::deserialize(value).is_ok(),
        "after" | "cause" | "message" | "parent" => String::deserialize(value).is_ok(),
        _ => false,
    };
    match has_id_type {
        true => RpcError::new(
            ErrorKind::NotFound,
            format!("parameter `{name}` names no delta: {error}"),
        ),
        false => RpcError::new(
            ErrorKind::InvalidArgument,
            format!("invalid parameter `{name}`: {error}"),
        ),
    }
}

#[derive(Deserialize)]
pub struct BranchParameter {
    pub branch: Option<String>,
}

#[derive(Deserialize)]
pub struct CauseParameter {
    pub cause: Option<DeltaId>,
}

#[derive(Deserialize)]
pub struct PathParameter {
    pub path: String,
}

#[derive(Deserialize)]
pub struct RequestIdParameter {
    request_id: Option<String>,
}

#[derive(Deserialize)]
pub struct TimeoutParameter {
    timeout_ms: Option<u64>,
}

#[derive(Deserialize)]
pub struct UnitParameter {
    unit: Option<Unit>,
}

#[derive(Deserialize)]
pub struct VersionParameter {
    version: Option<Frontier>,
}
