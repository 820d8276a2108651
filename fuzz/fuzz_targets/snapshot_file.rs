#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cdg_fuzz::snapshot_file::check_input(input));
