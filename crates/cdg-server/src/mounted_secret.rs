//! Passes the changes of a pod's secret to the files that its running node reloads.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::ServerError;
use crate::archive::SETTINGS_FILE;
use crate::certificates::{CA_CERTIFICATE_FILE, NODE_CERTIFICATE_FILE, NODE_KEY_FILE};
use crate::files::write_private_file;
use crate::provision::TlsMode;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

struct MirroredFile {
    source: PathBuf,
    target: PathBuf,
    /// Only a change of `source` replaces `target`, so an edit in the volume lasts until then.
    copied_content: Option<Vec<u8>>,
    has_failed: bool,
}

impl MirroredFile {
    fn copy_if_changed(&mut self) -> Result<(), ServerError> {
        let content = match std::fs::read(&self.source) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            result => result.map_err(ServerError::wrap_file("read", &self.source))?,
        };
        if self.copied_content.as_ref() != Some(&content) {
            write_private_file(&self.target, &content)?;
            self.copied_content = Some(content);
        }
        Ok(())
    }
}

/// Copies the supplied certificates and the bucket's settings whenever they change. It never returns.
pub fn mirror_reloaded_files(cluster_directory: &Path, node_directory: &Path, tls_mode: TlsMode) {
    let mut names = vec![SETTINGS_FILE];
    if tls_mode == TlsMode::Supplied {
        names.extend([CA_CERTIFICATE_FILE, NODE_KEY_FILE, NODE_CERTIFICATE_FILE]);
    }
    let mut files = Vec::from_iter(names.into_iter().map(|name| MirroredFile {
        source: cluster_directory.join(name),
        target: node_directory.join(name),
        copied_content: None,
        has_failed: false,
    }));
    loop {
        for file in &mut files {
            let result = file.copy_if_changed();
            if !std::mem::replace(&mut file.has_failed, result.is_err())
                && let Err(error) = result
            {
                tracing::error!(
                    ?error,
                    "cannot copy a file of the cluster directory to the node"
                );
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
