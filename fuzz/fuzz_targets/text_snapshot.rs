#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cdg_fuzz::text_snapshot::check_input(input));
