//! An S3-compatible server on loopback: SeaweedFS, behind a proxy.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::http::send_request;
use crate::{
    DEFAULT_TIMEOUT, Error, LinkState, PortRange, Proxy, Result, reserve_ports, spawn_server,
    wait_until,
};

const BUCKET: &str = "threads";
const ACCESS_KEY_ID: &str = "test-key";
const SECRET_ACCESS_KEY: &str = "test-secret";
/// Each service has an HTTP port, and the next one for gRPC.
const SERVICES: [&str; 4] = ["master", "volume", "filer", "s3"];
const VOLUME_PORT_OFFSET: u16 = 2;
const FILER_PORT_OFFSET: u16 = 4;
const S3_PORT_OFFSET: u16 = 6;

/// Dropping it kills the server and deletes its data.
pub struct ObjectStorage {
    process: Child,
    proxy: Proxy,
    ports: PortRange,
    _directory: TempDir,
}

/// Looks for `weed` in `PATH`, and then in `target/seaweedfs`, where `.ci/run` installs it.
fn find_program() -> Option<PathBuf> {
    let installed = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/seaweedfs/bin");
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let directories = std::env::split_paths(&search_path).chain([installed]);
    (directories.map(|directory| directory.join("weed"))).find(|path| path.is_file())
}

impl ObjectStorage {
    pub fn is_installed() -> bool {
        find_program().is_some()
    }

    pub fn start() -> Result<Self> {
        let program = find_program().ok_or(std::io::ErrorKind::NotFound.into());
        let program = program.map_err(Error::wrap_io("find the program weed of SeaweedFS"))?;
        let directory = TempDir::with_prefix("cdg-bucket-");
        let directory = directory.map_err(Error::wrap_io("create a temporary directory"))?;
        let credentials = json!({"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY});
        let identity = json!({"name": "cdg", "credentials": [credentials], "actions": ["Admin"]});
        let config = json!({"identities": [identity]}).to_string();
        let log = fs::write(directory.path().join("s3.json"), config)
            .and_then(|()| File::create(directory.path().join("weed.log")))
            .map_err(Error::wrap_io("write the files of SeaweedFS"))?;
        let (ports, mut command) = (
            reserve_ports(2 * SERVICES.len() as u16)?,
            Command::new(program),
        );
        let options = "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
            -master.electionTimeout=200ms -master.heartbeatInterval=50ms -master.volumeSizeLimitMB=1024 \
            -volume.max=100 -volume.minFreeSpace=1MiB -volume.preStopSeconds=0 -filer.localSocket=filer.sock \
            -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock";
        command.args(options.split_whitespace());
        for (service, port) in SERVICES.iter().zip((ports.get_base()..).step_by(2)) {
            command.arg(format!("-{service}.port={port}"));
            command.arg(format!("-{service}.port.grpc={}", port + 1));
        }
        command.env_clear().env("HOME", directory.path());
        command.current_dir(directory.path()).stderr(log);
        let storage = Self {
            proxy: Proxy::start(&format!("127.0.0.1:{}", ports.get_base() + S3_PORT_OFFSET))?,
            process: spawn_server(command)?,
            ports,
            _directory: directory,
        };
        wait_until("SeaweedFS is ready", DEFAULT_TIMEOUT, || {
            send_request(&storage.get_address(S3_PORT_OFFSET), "GET", "/status", "").ok()
        })?;
        // A write before the master knows the volume server blocks for minutes.
        wait_until("the volume server is registered", DEFAULT_TIMEOUT, || {
            let status = send_request(&storage.get_address(0), "GET", "/dir/status", "").ok()?;
            (status
                .body
                .contains(&storage.get_address(VOLUME_PORT_OFFSET)))
            .then_some(())
        })?;
        storage.send_filer_request("POST", "", "")?;
        // The first write starts to create the bucket's volumes, and the second waits about 20 s for the end of that.
        // A node's upload would time out meanwhile, and still leave an object.
        for _ in 0..2 {
            wait_until("SeaweedFS accepts writes", DEFAULT_TIMEOUT, || {
                storage.write_object("probe", "content").ok()
            })?;
        }
        storage.delete_object("probe")?;
        Ok(storage)
    }

    /// Returns the text of an `archive.toml` for this server, followed by `options`.
    pub fn format_settings(&self, options: &str) -> String {
        format!(
            "endpoint = \"http://{}\"\nbucket = {BUCKET:?}\naccess_key_id = {ACCESS_KEY_ID:?}\n\
             secret_access_key = {SECRET_ACCESS_KEY:?}\n{options}\n",
            self.proxy.get_address()
        )
    }

    /// Affects only the clients of [`Self::format_settings`].
    pub fn set_state(&self, state: LinkState) {
        self.proxy.set_state(state);
    }

    /// Lists the names of all objects.
    pub fn list_objects(&self) -> Result<BTreeSet<String>> {
        const DIRECTORY_MODE: u64 = 1 << 31;
        let (mut names, mut directories) = (BTreeSet::new(), vec![String::new()]);
        while let Some(directory) = directories.pop() {
            let body = self.send_filer_request("GET", &format!("{directory}?limit=100000"), "")?;
            // The server deletes an empty directory, which then has no listing.
            let listing: Value = serde_json::from_str(&body).unwrap_or_default();
            for entry in listing["Entries"].as_array().into_iter().flatten() {
                let path = entry["FullPath"].as_str().unwrap_or_default();
                let name = path.trim_start_matches(&format!("/buckets/{BUCKET}/"));
                match entry["Mode"].as_u64().unwrap_or(0) & DIRECTORY_MODE {
                    0 => drop(names.insert(name.to_owned())),
                    _ => directories.push(format!("{name}/")),
                }
            }
        }
        Ok(names)
    }

    pub fn write_object(&self, name: &str, content: &str) -> Result<()> {
        self.send_filer_request("PUT", name, content).map(drop)
    }

    pub fn delete_object(&self, name: &str) -> Result<()> {
        self.send_filer_request("DELETE", name, "").map(drop)
    }

    fn send_filer_request(&self, method: &str, path: &str, body: &str) -> Result<String> {
        let (address, path) = (
            self.get_address(FILER_PORT_OFFSET),
            format!("/buckets/{BUCKET}/{path}"),
        );
        let response = send_request(&address, method, &path, body)?;
        match (response.status, method) {
            (200..300, _) | (404, "GET") => Ok(response.body),
            _ => Err(Error::wrap_io("send a request to SeaweedFS")(
                std::io::Error::other(format!("{method} {path}: {response:?}")),
            )),
        }
    }

    fn get_address(&self, port_offset: u16) -> String {
        format!("127.0.0.1:{}", self.ports.get_base() + port_offset)
    }
}

impl Drop for ObjectStorage {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
        for (service, port) in SERVICES
            .iter()
            .zip((self.ports.get_base() + 1..).step_by(2))
        {
            let _ = fs::remove_file(format!("/tmp/seaweedfs-{service}-grpc-{port}.sock"));
        }
    }
}
