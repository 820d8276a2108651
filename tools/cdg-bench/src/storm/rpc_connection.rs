//! A `cdg rpc` process whose large results are parsed while they arrive.
//!
//! The library's replica keeps only a digest of each file. A client that held the whole response of
//! `read_files` would spend more on its own new pages than the replica does on the read.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// The capacity of a pipe.
const READ_BYTES: usize = 64 << 10;

/// Dropping it ends the process.
pub struct RpcConnection {
    child: Child,
    input: Vec<u8>,
    /// The index in `input` of the first byte that is not parsed.
    start: usize,
}

impl RpcConnection {
    pub fn start(command: &mut Command) -> Result<Self> {
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        Ok(Self {
            child: child.context("cannot start cdg rpc")?,
            input: Vec::new(),
            start: 0,
        })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    fn send_request(&mut self, method: &str, parameters: Value) -> Result<()> {
        let request = json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": parameters});
        let input = self.child.stdin.as_mut().expect("stdin is piped");
        Ok(input.write_all(format!("{request}\n").as_bytes())?)
    }

    fn read_block(&mut self) -> Result<()> {
        self.input.drain(..std::mem::take(&mut self.start));
        let mut block = [0; READ_BYTES];
        let output = self.child.stdout.as_mut().expect("stdout is piped");
        let byte_count = output.read(&mut block)?;
        ensure!(byte_count > 0, "cdg rpc has exited");
        self.input.extend_from_slice(&block[..byte_count]);
        Ok(())
    }

    fn read_byte(&mut self) -> Result<u8> {
        if self.start == self.input.len() {
            self.read_block()?;
        }
        self.start += 1;
        Ok(self.input[self.start - 1])
    }

    /// Reads up to the first byte that `find_end` reports after some index, and returns the length.
    fn read_until(&mut self, find_end: impl Fn(&[u8], usize) -> Option<usize>) -> Result<usize> {
        let mut searched_bytes = 0;
        loop {
            if let Some(index) = find_end(&self.input[self.start..], searched_bytes) {
                return Ok(index + 1);
            }
            searched_bytes = self.input.len() - self.start;
            self.read_block()?;
        }
    }

    fn parse_value<T: DeserializeOwned>(&mut self, length: usize) -> Result<T> {
        self.start += length;
        Ok(serde_json::from_slice(
            &self.input[self.start - length..self.start],
        )?)
    }

    fn read_line(&mut self) -> Result<Value> {
        let length =
            self.read_until(|bytes, start| Some(start + memchr::memchr(b'\n', &bytes[start..])?))?;
        self.parse_value(length)
    }

    fn read_string(&mut self) -> Result<String> {
        let length = self.read_until(|bytes, start| {
            let quotes = memchr::memchr_iter(b'"', &bytes[start..]).map(|index| start + index);
            quotes.filter(|&index| index > 0).find(|&index| {
                let backslashes = bytes[..index]
                    .iter()
                    .rev()
                    .take_while(|&&byte| byte == b'\\');
                backslashes.count().is_multiple_of(2)
            })
        })?;
        self.parse_value(length)
    }

    fn read_result(&mut self) -> Result<Value> {
        let mut response = self.read_line()?;
        match response.get("error") {
            Some(error) => bail!("a request to cdg rpc failed: {error}"),
            None => Ok(response["result"].take()),
        }
    }

    pub fn call(&mut self, method: &str, parameters: Value) -> Result<Value> {
        self.send_request(method, parameters)?;
        self.read_result()
    }

    /// Calls `read_files`, passes each path and text to `visit`, and returns the rest of the result.
    pub fn visit_files(&mut self, mut visit: impl FnMut(&str, &str)) -> Result<Value> {
        const FILES_START: &[u8] = br#""files":{"#;
        self.send_request("read_files", json!({}))?;
        let length = self.read_until(|bytes, _| {
            let files_end =
                memchr::memmem::find(bytes, FILES_START).map(|index| index + FILES_START.len());
            files_end.or_else(|| memchr::memchr(b'\n', bytes))
        })?;
        let mut prefix = self.input[self.start..][..length - 1].to_vec();
        if !prefix.ends_with(FILES_START) {
            return self.read_result();
        }
        self.start += prefix.len();
        let mut has_member = self.read_byte()? != b'}';
        self.start -= usize::from(has_member);
        while has_member {
            let (path, _colon, text) =
                (self.read_string()?, self.read_byte()?, self.read_string()?);
            visit(&path, &text);
            has_member = self.read_byte()? == b',';
        }
        prefix.push(b'}');
        self.input.splice(..std::mem::take(&mut self.start), prefix);
        self.read_result()
    }
}

impl Drop for RpcConnection {
    fn drop(&mut self) {
        // Both calls fail only if the process has been reaped.
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_may_end_at_the_start_of_the_files() {
        for (members, expected_count) in [("", 0), (r#""a":"x","b":"y""#, 2)] {
            let script = format!(r#"read request; echo '{members}}}}}}}'"#);
            let mut connection =
                RpcConnection::start(Command::new("sh").args(["-c", &script])).unwrap();
            connection.input = br#"{"result":{"version":[],"files":{"#.to_vec();
            let mut file_count = 0;
            let result = connection.visit_files(|_, _| file_count += 1).unwrap();
            assert_eq!(result, json!({"version": [], "files": {}}));
            assert_eq!(file_count, expected_count);
        }
    }
}
