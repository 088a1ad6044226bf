//! Lets the log and the SQL parser share one binary.
//!
//! Each bundles xxHash under the same C symbols: raft-engine within LZ4, and `pg_query` for its
//! fingerprints. We ask for neither LZ4 frames nor fingerprints, so either copy will do.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg=-Wl,--allow-multiple-definition");
}
