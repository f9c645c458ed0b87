//! A runtime with threads of its own.

use tokio::runtime::{Builder, Handle, Runtime};

/// It can be dropped inside another runtime. That cancels its tasks, and so closes their connections.
pub(crate) struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    pub(crate) fn start(thread_name: &str, thread_count: usize) -> std::io::Result<Self> {
        Self::build_runtime(&mut Builder::new_multi_thread(), thread_name, thread_count)
    }

    pub(crate) fn start_at_low_priority(thread_name: &str, thread_count: usize) -> std::io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        Self::build_runtime(builder.on_thread_start(tilbury_node::lower_thread_priority), thread_name, thread_count)
    }

    fn build_runtime(builder: &mut Builder, thread_name: &str, thread_count: usize) -> std::io::Result<Self> {
        Ok(Self(Some(builder.worker_threads(thread_count).thread_name(thread_name).enable_all().build()?)))
    }

    pub(crate) fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("only drop takes the runtime").handle()
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
