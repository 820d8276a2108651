#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cdg_fuzz::values::check_input(input));
