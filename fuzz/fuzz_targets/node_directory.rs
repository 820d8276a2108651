#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cdg_fuzz::node_directory::check_input(input));
