//! Makes the test of the editing traces show as skipped when there are none.

fn main() {
    println!("cargo::rerun-if-env-changed=CDG_TRACE_DIR");
    println!("cargo::rustc-check-cfg=cfg(has_traces)");
    if std::env::var_os("CDG_TRACE_DIR").is_some() {
        println!("cargo::rustc-cfg=has_traces");
    }
}
