#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| cdg_fuzz::peer_packets::check_input(input));
