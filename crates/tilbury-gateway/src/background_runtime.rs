//! A runtime with threads of its own.

use tokio::runtime::{Builder, Handle, Runtime};

/// It can be dropped inside another runtime. That cancels its tasks, and so closes their connections.
pub(crate) struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    pub(crate) fn start(thread_name: &str, thread_count: usize) -> std::io::Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(thread_count).thread_name(thread_name).enable_all().build()?;
        Ok(Self(Some(runtime)))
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
