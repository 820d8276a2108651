#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cdg_fuzz::cache_stream::check_input(input));
