//! The server and token that `cdg login` saves for all of a user's processes.

use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::{env, fs};

const FILE_NAME: &str = "login.json";

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Login {
    /// Comma-separated.
    pub servers: String,
    pub token: String,
    pub ca_file: Option<PathBuf>,
    pub is_plaintext: bool,
}

/// Returns `$XDG_CONFIG_HOME/cdg`, or else `~/.config/cdg`.
pub fn get_config_directory() -> Option<PathBuf> {
    let configured = env::var_os("XDG_CONFIG_HOME").filter(|path| !path.is_empty());
    let directory = configured
        .map(PathBuf::from)
        .or_else(|| Some(env::home_dir()?.join(".config")))?;
    Some(directory.join("cdg"))
}

impl Login {
    pub fn get_path() -> io::Result<PathBuf> {
        let directory = get_config_directory()
            .ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "HOME is not set"))?;
        Ok(directory.join(FILE_NAME))
    }

    pub fn load() -> io::Result<Option<Self>> {
        match Self::get_path().and_then(fs::read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(serde_json::from_slice(&result?)?),
        }
    }

    /// Replaces the saved login with a file that only this user can read.
    pub fn save(&self) -> io::Result<()> {
        let path = Self::get_path()?;
        let directory = std::path::absolute(path.with_file_name(""))?;
        let missing_count = directory
            .ancestors()
            .take_while(|path| !path.exists())
            .count();
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        let mut changed_directories = directory.ancestors().take(1 + missing_count);
        changed_directories.try_for_each(|directory| fs::File::open(directory)?.sync_all())
    }
}
