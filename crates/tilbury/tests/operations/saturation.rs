//! What would delay a node on a machine without idle cores.

use std::process::Command;

use crate::network::Network;
use crate::node::Node;
use crate::workspace::Workspace;

/// A library that appends the name of each thread that calls `sched_yield` to the file `$YIELD_LOG`.
const YIELD_LOGGER_SOURCE: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static FILE *log_file;

__attribute__((constructor)) static void open_log(void) { log_file = fopen(getenv("YIELD_LOG"), "a"); }

int sched_yield(void) {
    char name[16];
    prctl(PR_GET_NAME, name);
    dprintf(fileno(log_file), "%s\n", name);
    return syscall(SYS_sched_yield);
}
"#;

#[test]
fn worker_threads_wait_for_jobs_without_yielding_their_time_slices() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    let (node, others) = network.validators.split_first_mut().unwrap();
    let [source, library, log] = ["yields.c", "yields.so", "yields.txt"].map(|name| node.get_path(name));
    std::fs::write(&source, YIELD_LOGGER_SOURCE).unwrap();
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success());
    others.iter_mut().for_each(Node::start_process);
    node.start_after_script(&format!("export LD_PRELOAD='{}' YIELD_LOG='{}'", library.display(), log.display()));
    let block_count = node.wait_for_blocks(20).finalized.height.0 as usize;
    let thread_names = std::fs::read_to_string(log).unwrap();
    // Each has a job per block, and a queue that spins yields four times per job. A contended lock can yield too.
    let yield_count = thread_names.lines().filter(|name| ["ledger", "storage", "archive"].contains(name)).count();
    assert!(yield_count < 3 * block_count, "{yield_count} calls of sched_yield in {block_count} blocks");
}
