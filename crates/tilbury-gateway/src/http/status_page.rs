//! The status page and the WebAssembly verifier that it loads, embedded in the binary.

use std::io::Read;
use std::sync::OnceLock;

use axum::Router;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use flate2::Compression;
use flate2::read::GzEncoder;

/// Allows only the gateway's own files, so that text from the chain can never run as a script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; \
                                       connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
                                       frame-ancestors 'none'";
const SCRIPT_MEDIA_TYPE: &str = "text/javascript; charset=utf-8";

/// The path, media type and content of each file.
const FILES: [(&str, &str, &[u8]); 9] = [
    ("/", "text/html; charset=utf-8", include_bytes!("../../status_page/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_bytes!("../../status_page/style.css")),
    ("/common.js", SCRIPT_MEDIA_TYPE, include_bytes!("../../status_page/common.js")),
    ("/chain.js", SCRIPT_MEDIA_TYPE, include_bytes!("../../status_page/chain.js")),
    ("/health.js", SCRIPT_MEDIA_TYPE, include_bytes!("../../status_page/health.js")),
    ("/verification.js", SCRIPT_MEDIA_TYPE, include_bytes!("../../status_page/verification.js")),
    ("/lookup.js", SCRIPT_MEDIA_TYPE, include_bytes!("../../status_page/lookup.js")),
    ("/verifier/index.js", SCRIPT_MEDIA_TYPE, include_bytes!("../../../../packages/verifier/index.js")),
    ("/verifier/verifier.wasm", "application/wasm", include_bytes!("../../../../packages/verifier/verifier.wasm")),
];

/// The gzip encoding of each of [`FILES`], from its first request on.
static COMPRESSED_FILES: [OnceLock<Vec<u8>>; FILES.len()] = [const { OnceLock::new() }; FILES.len()];

pub(super) fn build_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    (0..FILES.len()).fold(Router::new(), |router, index| {
        router.route(FILES[index].0, get(async move |headers: HeaderMap| serve_file(index, &headers)))
    })
}

fn serve_file(index: usize, request_headers: &HeaderMap) -> Response {
    let (_, media_type, content) = FILES[index];
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::CACHE_CONTROL, "no-cache"),
        (header::VARY, "accept-encoding"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    // Browsers list gzip without a weight. Any other client gets the identity encoding, which every client accepts.
    let encodings = request_headers.get(header::ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
    if !encodings.unwrap_or_default().split(',').any(|encoding| encoding.trim() == "gzip") {
        return (headers, content).into_response();
    }
    let compressed = COMPRESSED_FILES[index].get_or_init(|| {
        let mut bytes = Vec::new();
        GzEncoder::new(content, Compression::default()).read_to_end(&mut bytes).expect("a slice is readable");
        bytes
    });
    (headers, [(header::CONTENT_ENCODING, "gzip")], compressed.as_slice()).into_response()
}
