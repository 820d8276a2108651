#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cdg_fuzz::history::check_input(input));
