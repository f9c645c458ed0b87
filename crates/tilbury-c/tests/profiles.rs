//! `catch_unwind` turns a panic into a result code only in a profile that unwinds.

/// Returns the line of the workspace's manifest that sets the panic strategy of `profile`.
fn find_panic_setting(profile: &str) -> Option<&'static str> {
    let header = format!("[profile.{profile}]");
    let lines = include_str!("../../../Cargo.toml").lines().skip_while(|line| *line != header).skip(1);
    lines.take_while(|line| !line.starts_with('[')).find(|line| line.starts_with("panic"))
}

#[test]
fn firmware_profile_unwinds() {
    assert_eq!(find_panic_setting("firmware"), Some(r#"panic = "unwind""#));
}
