//! The manifest, log and segments of a node, as alternating file names and contents. The node starts
//! on them and serves a download, which also decodes the host's stored values.

use cdg_storage::{Disk, SimulatedDisk};

use crate::client_stream::{list_download_frames, list_upload_frames};
use crate::node::SimulatedNode;
use crate::{join_parts, split_parts};

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut node = SimulatedNode::create(1, 1);
    node.serve_frames(list_upload_frames());
    let mut parts = Vec::new();
    for name in node.disk.list_files().unwrap() {
        let file = node.disk.open_file(&name).unwrap();
        let mut content = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut content).unwrap();
        parts.extend([name.into_bytes(), content]);
    }
    vec![join_parts(parts)]
}

pub fn check_input(input: &[u8]) {
    let disk = SimulatedDisk::default();
    for [name, content] in split_parts(input).as_chunks().0 {
        let file = disk.create_file(&String::from_utf8_lossy(name)).unwrap();
        file.write_at(0, content).unwrap();
    }
    if let Some(mut node) = SimulatedNode::open(1, 1, disk) {
        node.serve_frames(list_download_frames());
    }
}
