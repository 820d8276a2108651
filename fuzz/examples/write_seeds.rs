//! Writes valid inputs for every target to `corpus/TARGET/`.

use std::fs;
use std::path::Path;

fn main() -> std::io::Result<()> {
    for (target, seeds) in [
        ("cache_stream", cdg_fuzz::cache_stream::create_seeds()),
        ("client_stream", cdg_fuzz::client_stream::create_seeds()),
        ("history", cdg_fuzz::history::create_seeds()),
        ("node_directory", cdg_fuzz::node_directory::create_seeds()),
        ("peer_packets", cdg_fuzz::peer_packets::create_seeds()),
        ("server_stream", cdg_fuzz::server_stream::create_seeds()),
        ("snapshot_file", cdg_fuzz::snapshot_file::create_seeds()),
        ("text_snapshot", cdg_fuzz::text_snapshot::create_seeds()),
        ("values", cdg_fuzz::values::create_seeds()),
    ] {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("corpus")
            .join(target);
        fs::create_dir_all(&directory)?;
        for (index, seed) in seeds.iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
