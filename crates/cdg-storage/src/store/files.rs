//! The live segments and sealed files. A copy is cheap, and no change visits all of them, so jobs do the
//! work that follows their number on a copy.

use std::sync::Arc;

use imbl::OrdMap;

use super::sealed::SealedFiles;
use crate::segment::{Layer, Segment, SegmentMetadata};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileRole {
    Layer {
        id: u64,
    },
    Sealed {
        /// The segment number that the file was created with.
        id: u64,
        /// The size of the values whose references have been dropped since the last rewrite.
        garbage_bytes: u64,
    },
}

/// What the manifest records about a file.
pub(crate) type FileMetadata = (FileRole, SegmentMetadata);

#[derive(Clone)]
pub(crate) struct StoredFile {
    pub role: FileRole,
    pub segment: Arc<Segment>,
}

/// By segment number.
pub(crate) type FileMap = OrdMap<u64, StoredFile>;

#[derive(Default)]
pub(crate) struct FileSet {
    /// From oldest to newest.
    pub(super) layers: Arc<Vec<Layer>>,
    pub(super) sealed_files: SealedFiles,
    pub files: FileMap,
    pub byte_count: u64,
    /// The files that were added, changed or removed since the last manifest.
    pub(super) changed_numbers: Vec<u64>,
}

impl FileSet {
    /// Adds an empty newest layer, and returns its ID.
    pub fn add_layer(&mut self) -> u64 {
        let id = self
            .layers
            .iter()
            .map(|layer| layer.id + 1)
            .max()
            .unwrap_or(0);
        Arc::make_mut(&mut self.layers).push(Layer::new(id));
        id
    }

    pub fn remove_empty_layers(&mut self) {
        if self.layers.iter().any(|layer| layer.get_first().is_none()) {
            Arc::make_mut(&mut self.layers).retain(|layer| layer.get_first().is_some());
        }
    }

    fn get_layer(&mut self, id: u64) -> &mut Layer {
        let mut layers = Arc::make_mut(&mut self.layers).iter_mut();
        layers
            .find(|layer| layer.id == id)
            .expect("a layer outlives its segments")
    }

    /// Returns whether `segment` is new, and follows all others of its layer.
    pub fn has_room_for(&self, role: FileRole, segment: &Segment) -> bool {
        !self.files.contains_key(&segment.metadata.number)
            && match role {
                FileRole::Layer { id } => (self.layers.iter().find(|layer| layer.id == id))
                    .is_some_and(|layer| layer.ends_before(segment.metadata.last_key.as_ref())),
                FileRole::Sealed { id, .. } => !self.sealed_files.contains_key(&id),
            }
    }

    pub fn insert(&mut self, role: FileRole, segment: impl Into<Arc<Segment>>) {
        let segment = segment.into();
        match role {
            FileRole::Layer { id } => self.get_layer(id).insert(segment.clone()),
            FileRole::Sealed { id, .. } => drop(self.sealed_files.insert(id, segment.clone())),
        }
        self.byte_count += segment.get_byte_count();
        self.changed_numbers.push(segment.metadata.number);
        self.files
            .insert(segment.metadata.number, StoredFile { role, segment });
    }

    pub fn remove(&mut self, number: u64) -> StoredFile {
        let file = self
            .files
            .remove(&number)
            .expect("only one job at a time replaces files");
        match file.role {
            FileRole::Layer { id } => self.get_layer(id).remove(&file.segment),
            FileRole::Sealed { id, .. } => drop(self.sealed_files.remove(&id)),
        }
        self.byte_count -= file.segment.get_byte_count();
        self.changed_numbers.push(number);
        file
    }

    /// Changes the description of a file, but not its key range or its size.
    pub fn update_file(&mut self, number: u64, update: impl FnOnce(&mut FileRole, &mut Segment)) {
        let StoredFile {
            mut role,
            mut segment,
        } = self.remove(number);
        update(&mut role, Arc::make_mut(&mut segment));
        self.insert(role, segment);
    }
}
