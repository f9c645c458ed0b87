//! A gateway that serves a synthetic chain, whose head is the only block that is not final.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use alloy::transports::http::reqwest::Url;
use axum::http::{StatusCode, Uri};
use tilbury_api::{ReceiptPage, paths};
use tilbury_light::CatchUpPlanner;
use tilbury_light::test_chain::TestChain;
use tilbury_types::*;

/// The status and the body of a refusal.
type Refusal = (StatusCode, &'static str);
type Handler = Box<dyn Fn(&Url) -> Result<Vec<u8>, Refusal> + Send>;

pub(crate) const BAD_GATEWAY: Refusal = (StatusCode::BAD_GATEWAY, "");
pub(crate) const PRUNED: Refusal = (StatusCode::GONE, r#"{"code":"pruned","message":""}"#);

pub(crate) struct MockGateway {
    pub(crate) url: String,
    handler: Arc<Mutex<Handler>>,
}

/// A chain, and the height and the index of each payment to the bridge.
#[derive(Clone)]
pub(crate) struct LaneChain {
    pub(crate) chain: TestChain,
    pub(crate) positions: Vec<(Height, u32)>,
}

impl LaneChain {
    pub(crate) fn append_receipts(&mut self, receipts: Vec<Receipt>) {
        let indices = 0..receipts.len() as u32;
        let height = self.chain.append_block(receipts);
        self.positions.extend(indices.map(|index| (height, index)));
    }

    pub(crate) fn answer_request(&self, url: &Url) -> Option<Vec<u8>> {
        let (chain, parameters) = (&self.chain, self.chain.get_genesis().parameters);
        let query: HashMap<_, _> = url.query_pairs().collect();
        let get_number = |name: &str| query[name].parse::<u64>().unwrap();
        let finalized_height = chain.get_head().height.previous()?;
        let term = parameters.get_term(finalized_height);
        let path_term = Term(url.path().rsplit('/').next()?.parse().unwrap_or_default());
        match url.path() {
            paths::FINALITY_PROOF => {
                let height = Some(Height(get_number("height"))).filter(|height| *height <= finalized_height)?;
                Some(encode(&Proof::Finality(if parameters.get_term(height) == term {
                    chain.prove_finality(height)
                } else {
                    chain.prove_through(term, height, finalized_height)
                })))
            }
            paths::CATCH_UP => {
                let head = chain.prove_finality(finalized_height);
                Some(encode(&CatchUpPlanner::new(parameters).plan_page(chain, Term(get_number("term")), &head).ok()?))
            }
            paths::RECEIPT_PROOFS => {
                let anchor_height = Height(get_number("anchor_height"));
                let positions = self.positions.iter().take(get_number("to_sequence") as usize);
                let positions = positions.skip(get_number("from_sequence") as usize - 1);
                let page: Vec<_> =
                    positions.filter(|it| it.0 <= anchor_height).take(tilbury_api::MAX_PAGE_RECEIPT_COUNT).collect();
                let proofs = page.chunk_by(|first, second| first.0 == second.0).map(|positions| {
                    let header = HeaderProof::Ancestry(chain.prove_ancestry(positions[0].0, anchor_height));
                    chain.prove_payment(header, &Vec::from_iter(positions.iter().map(|it| it.1)))
                });
                Some(encode(&ReceiptPage { proofs: proofs.collect(), finalized_height }))
            }
            _ if parameters.get_election_height(path_term) > finalized_height => None,
            path if path == paths::fill_path(paths::VALIDATOR_SET, path_term) => Some(encode(chain.get_set(path_term))),
            path if path == paths::fill_path(paths::HANDOFF_PROOF, path_term) => {
                Some(encode(&Proof::Handoff(chain.prove_handoff(path_term))))
            }
            _ => None,
        }
    }
}

impl MockGateway {
    pub(crate) async fn start_server() -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let handler = Arc::new(Mutex::<Handler>::new(Box::new(|_| Err(BAD_GATEWAY))));
        let gateway = Self { url: format!("http://{}", listener.local_addr().unwrap()), handler: handler.clone() };
        let router = axum::Router::new()
            .fallback(async move |uri: Uri| handler.lock().unwrap()(&format!("http://gateway{uri}").parse().unwrap()));
        tokio::spawn(axum::serve(listener, router).into_future());
        gateway
    }

    /// `handler` returns the body for a request, or `None` for [`BAD_GATEWAY`].
    pub(crate) fn set_handler(&self, handler: impl Fn(&Url) -> Option<Vec<u8>> + Send + 'static) {
        self.set_refusing_handler(BAD_GATEWAY, handler);
    }

    pub(crate) fn set_refusing_handler(
        &self,
        refusal: Refusal,
        handler: impl Fn(&Url) -> Option<Vec<u8>> + Send + 'static,
    ) {
        *self.handler.lock().unwrap() = Box::new(move |url| handler(url).ok_or(refusal));
    }

    /// Extends `lane` until `finalized_height` is final, and serves a copy of it.
    pub(crate) fn serve_chain(&self, lane: &mut LaneChain, finalized_height: u64) {
        lane.chain.extend_to(Height(finalized_height + 1));
        let lane = lane.clone();
        self.set_handler(move |url| lane.answer_request(url));
    }
}
