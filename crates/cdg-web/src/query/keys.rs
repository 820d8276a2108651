//! The text forms in which links and queries name files and characters.

use cdg_delta::{CharacterId, FileId};
use serde::{Deserialize, Serialize};

/// A delta ID, or 32 hexadecimal digits for an imported file.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct FileKey(pub FileId);

/// `DELTA.INDEX`
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct CharacterKey(pub CharacterId);

impl From<FileKey> for String {
    fn from(key: FileKey) -> Self {
        key.0.to_string()
    }
}

impl TryFrom<String> for FileKey {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let created = text.parse().map(FileId::Created);
        created
            .or_else(|_| hex::FromHex::from_hex(&text).map(FileId::Imported))
            .map(Self)
            .map_err(|_| format!("{text:?} is not a file ID"))
    }
}

impl From<CharacterKey> for String {
    fn from(key: CharacterKey) -> Self {
        format!("{}.{}", key.0.delta, key.0.offset)
    }
}

impl TryFrom<String> for CharacterKey {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let character = text.split_once('.').and_then(|(delta, offset)| {
            Some(CharacterId {
                delta: delta.parse().ok()?,
                offset: offset.parse().ok()?,
            })
        });
        character
            .map(Self)
            .ok_or_else(|| format!("{text:?} is not a character ID"))
    }
}
