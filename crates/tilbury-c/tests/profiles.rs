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

#[test]
#[should_panic(expected = "known issue: a panic ends the caller's process")]
fn known_issue_c_library_of_the_release_profile_aborts() {
    let is_aborting = find_panic_setting("release") == Some(r#"panic = "abort""#);
    assert!(!is_aborting, "known issue: a panic ends the caller's process");
}
