//! The committed header is the one that cbindgen generates.

use std::path::Path;

#[test]
fn header_is_current() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap();
    let mut expected = Vec::new();
    let builder = cbindgen::Builder::new().with_config(config).with_src(directory.join("src/lib.rs"));
    builder.generate().unwrap().write(&mut expected);
    let path = directory.join("include/tilbury_verifier.h");
    if std::env::var_os("UPDATE_HEADER").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    assert!(std::fs::read(path).unwrap() == expected, "the header is outdated: run this test with UPDATE_HEADER=1");
}
