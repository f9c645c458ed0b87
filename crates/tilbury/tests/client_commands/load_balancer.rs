//! A round-robin TCP load balancer without health checks.

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

/// Returns one URL for all of `backend_urls`, which is served until `runtime` is dropped.
pub(crate) fn start_load_balancer(runtime: &Runtime, backend_urls: Vec<String>) -> String {
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(async move {
        for backend_url in backend_urls.into_iter().cycle() {
            let Ok((mut client, _)) = listener.accept().await else { return };
            tokio::spawn(async move {
                let mut backend = TcpStream::connect(backend_url.replace("http://", "")).await?;
                tokio::io::copy_bidirectional(&mut client, &mut backend).await
            });
        }
    });
    url
}
