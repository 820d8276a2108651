//! The subset of the `protobuf-build` API that the build script of `raft-proto` calls.
//!
//! The published crate runs a bundled `protoc` binary and has none for Apple Silicon. This
//! replacement, selected by `[patch.crates-io]` in the root manifest, uses a pure Rust parser.

use std::path::PathBuf;
use std::{env, fs};

use protobuf_codegen_pure::{Codegen, Customize};

/// Generates `$OUT_DIR/protos/mod.rs`, with one module for each `.proto` file.
#[derive(Default)]
pub struct Builder {
    input_paths: Vec<PathBuf>,
    include_directories: Vec<String>,
}

impl Builder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn search_dir_for_protos(&mut self, directory: &str) -> &mut Self {
        self.input_paths = fs::read_dir(directory)
            .expect("cannot list the proto directory")
            .map(|entry| entry.expect("cannot read a proto directory entry").path())
            .filter(|path| path.is_file())
            .collect();
        self
    }

    pub fn includes(&mut self, directories: &[String]) -> &mut Self {
        self.include_directories = directories.to_vec();
        self
    }

    /// Has no effect: the parser embeds the standard definitions.
    pub fn include_google_protos(&mut self) -> &mut Self {
        self
    }

    pub fn generate(&self) {
        let output_directory =
            PathBuf::from(env::var_os("OUT_DIR").expect("OUT_DIR is not set")).join("protos");
        fs::create_dir_all(&output_directory).expect("cannot create the output directory");
        Codegen::new()
            .out_dir(&output_directory)
            .includes(&self.include_directories)
            .inputs(&self.input_paths)
            .customize(Customize {
                carllerche_bytes_for_bytes: Some(true),
                gen_mod_rs: Some(true),
                ..Customize::default()
            })
            .run()
            .expect("cannot generate protobuf code");
    }
}
