//! The status page and the WebAssembly verifier that it loads, embedded in the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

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

pub(super) fn build_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ];
        router.route(path, get((headers, content)))
    })
}
