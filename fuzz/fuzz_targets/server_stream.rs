#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cdg_fuzz::server_stream::check_input(input));
