//! A TCP proxy in front of a gateway, with one of the faults of real links and middleboxes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde_json::json;

/// A height above those of any test.
const LATER_HEIGHT: u64 = 1 << 40;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProxyFault {
    /// Closes the connection instead of passing a submission on.
    LostSubmissions,
    /// Passes submissions on, and no subscription or request for one receipt. From the first submission, it proves no key.
    LostReceipts,
    /// Passes no request for the governance proof on.
    LostGovernance,
    /// Closes the connection of the first request for the governance proof, and then ends its fault.
    InterruptedGovernance,
    /// Denies the terms receipt of each hold, as a gateway that has pruned it does.
    PrunedTerms,
    /// Denies each receipt that is requested with its transaction, as that of a quote's payout is.
    DeniedLegs,
    /// Knows no key in its look-up of one, and only later blocks, as a gateway whose receipts are in the archive.
    ArchivedKeys,
    /// As [`Self::ArchivedKeys`], and proves no key either.
    PrunedKeys,
    /// Denies every key in all blocks.
    DeniedKeys,
    /// As [`Self::DeniedKeys`], until a client asks for the present state after a denial.
    DelayedKeys,
    /// Denies every key in the first block only, as a gateway that lags does.
    LaggingKeys,
    /// Claims that every account needs only the signature of this key.
    FalseSigner(tilbury_types::Address),
    /// Removes the `Upgrade` header.
    DroppedUpgrade,
    /// Routes the first four connections that submit to a gateway without peers, as a load balancer can.
    PeerlessBackend,
    /// Limits what all connections upload to this many bytes per second.
    SlowUpload(u32),
}

struct Shared {
    fault: ProxyFault,
    submitting_connection_count: AtomicUsize,
    uploaded_size: AtomicUsize,
    hold_request_count: AtomicUsize,
    /// When the slow link has sent what it has accepted.
    link_idle_time: Mutex<Instant>,
    has_denied_key: AtomicBool,
    is_stopped: AtomicBool,
    is_repaired: AtomicBool,
}

pub(crate) struct FaultyProxy {
    pub(crate) url: String,
    shared: Arc<Shared>,
}

impl FaultyProxy {
    pub(crate) fn start(gateway_url: &str, fault: ProxyFault) -> Self {
        let (listener, gateway_address) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), gateway_url.replace("http://", ""));
        let (submitting_connection_count, uploaded_size, is_stopped, is_repaired) = Default::default();
        let link_idle_time = Mutex::new(Instant::now());
        let shared = Arc::new(Shared {
            fault,
            submitting_connection_count,
            uploaded_size,
            hold_request_count: 0.into(),
            link_idle_time,
            has_denied_key: false.into(),
            is_stopped,
            is_repaired,
        });
        let proxy = Self { url: format!("http://{}", listener.local_addr().unwrap()), shared: shared.clone() };
        std::thread::spawn(move || {
            for client in listener.incoming().flatten().take_while(|_| !shared.is_stopped.load(Ordering::SeqCst)) {
                let (shared, gateway) = (shared.clone(), TcpStream::connect(&gateway_address).unwrap());
                let (mut downstream, mut upstream) = (client.try_clone().unwrap(), gateway.try_clone().unwrap());
                std::thread::spawn(move || {
                    let _ = io::copy(&mut upstream, &mut downstream);
                    downstream.shutdown(Shutdown::Both)
                });
                std::thread::spawn(move || {
                    let _ = shared.forward_requests(&client, &gateway);
                    gateway.shutdown(Shutdown::Both)
                });
            }
        });
        proxy
    }

    pub(crate) fn get_submitting_connection_count(&self) -> usize {
        self.shared.submitting_connection_count.load(Ordering::SeqCst)
    }

    pub(crate) fn get_hold_request_count(&self) -> usize {
        self.shared.hold_request_count.load(Ordering::SeqCst)
    }

    pub(crate) fn end_fault(&self) {
        self.shared.is_repaired.store(true, Ordering::SeqCst);
    }

    pub(crate) fn get_uploaded_size(&self) -> usize {
        self.shared.uploaded_size.load(Ordering::SeqCst)
    }
}

impl Drop for FaultyProxy {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::SeqCst);
        let _ = TcpStream::connect(self.url.replace("http://", ""));
    }
}

fn format_refusal(status: u16, code: &str) -> String {
    let body = format!(r#"{{"code":"{code}","message":"refused by the proxy"}}"#);
    format!("HTTP/1.1 {status} Refused\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// Answers the current request of `client`, and waits until it has closed the connection.
fn send_last_response(mut client: &TcpStream, status: u16, headers: &str, body: &[u8]) -> io::Result<()> {
    let head =
        format!("HTTP/1.1 {status} Proxy\r\nconnection: close\r\n{headers}content-length: {}\r\n\r\n", body.len());
    client.write_all(&[head.as_bytes(), body].concat())?;
    io::copy(&mut client, &mut io::sink()).map(drop)
}

impl Shared {
    /// A client writes a request's head at once and waits for the answer, so a request starts at the start of a read.
    fn forward_requests(&self, mut client: &TcpStream, mut gateway: &TcpStream) -> io::Result<()> {
        let (mut buffer, mut is_peerless) = ([0; 4096], None);
        // The heights that a denial of a key claims to have searched.
        let (first_height, last_height) = match self.fault {
            ProxyFault::DeniedKeys | ProxyFault::DelayedKeys => (1, LATER_HEIGHT),
            ProxyFault::LaggingKeys => (1, 1),
            _ => (LATER_HEIGHT, LATER_HEIGHT),
        };
        loop {
            let size = client.read(&mut buffer)?;
            let bytes = &mut buffer[..size];
            let (is_submission, is_subscription) =
                (bytes.starts_with(b"POST /v1/transactions"), bytes.starts_with(b"GET /v1/subscribe"));
            if is_submission && is_peerless.is_none() {
                is_peerless = Some(self.submitting_connection_count.fetch_add(1, Ordering::SeqCst) < 4);
            }
            self.uploaded_size.fetch_add(size, Ordering::SeqCst);
            self.hold_request_count.fetch_add(bytes.starts_with(b"GET /v1/proofs/hold/").into(), Ordering::SeqCst);
            match self.fault {
                _ if size == 0 => return Ok(()),
                _ if self.is_repaired.load(Ordering::SeqCst) => {}
                ProxyFault::LostSubmissions if is_submission => return Ok(()),
                ProxyFault::LostReceipts if is_subscription || bytes.starts_with(b"GET /v1/proofs/payment") => {
                    return Ok(());
                }
                ProxyFault::LostReceipts
                    if bytes.starts_with(b"GET /v1/proofs/key")
                        && self.submitting_connection_count.load(Ordering::SeqCst) > 0 =>
                {
                    return Ok(());
                }
                ProxyFault::LostGovernance if bytes.starts_with(b"GET /v1/proofs/governance") => {
                    return Ok(());
                }
                ProxyFault::InterruptedGovernance if bytes.starts_with(b"GET /v1/proofs/governance") => {
                    self.is_repaired.store(true, Ordering::SeqCst);
                    return Ok(());
                }
                ProxyFault::DeniedLegs if String::from_utf8_lossy(bytes).contains("?transaction=") => {
                    let body = format!(
                        r#"{{"code":"not_found","message":"no receipt","searched_heights":{{"first_height":1,"last_height":{LATER_HEIGHT}}}}}"#
                    );
                    return send_last_response(client, 404, "", body.as_bytes());
                }
                ProxyFault::PrunedTerms
                    if String::from_utf8_lossy(bytes).contains(&hex::encode("terms of a hold.")) =>
                {
                    client.write_all(format_refusal(404, "not_found").as_bytes())?;
                    continue;
                }
                ProxyFault::ArchivedKeys
                | ProxyFault::PrunedKeys
                | ProxyFault::DeniedKeys
                | ProxyFault::LaggingKeys
                    if bytes.starts_with(b"POST /v1/key-lookup") =>
                {
                    let header = format!("{}: {first_height}-{last_height}\r\n", tilbury_api::SEARCHED_HEIGHTS_HEADER);
                    return send_last_response(
                        client,
                        200,
                        &header,
                        &tilbury_types::encode(&vec![tilbury_api::TransactionState::Unknown]),
                    );
                }
                ProxyFault::DelayedKeys if bytes.starts_with(b"GET /v1/proofs/account/") => {
                    self.is_repaired.fetch_or(self.has_denied_key.load(Ordering::SeqCst), Ordering::SeqCst);
                }
                ProxyFault::PrunedKeys | ProxyFault::DeniedKeys | ProxyFault::DelayedKeys | ProxyFault::LaggingKeys
                    if bytes.starts_with(b"GET /v1/proofs/key") =>
                {
                    self.has_denied_key.store(true, Ordering::SeqCst);
                    let heights = json!({ "first_height": first_height, "last_height": last_height });
                    let body = json!({ "code": "not_found", "message": "pruned", "searched_heights": heights });
                    return send_last_response(client, 404, "", body.to_string().as_bytes());
                }
                ProxyFault::FalseSigner(key) if String::from_utf8_lossy(bytes).contains("/controls ") => {
                    let body = json!({ "address": key, "threshold": 1, "signers": [key], "frozen_assets": [], "is_removed": false, "hides_amounts": true });
                    return send_last_response(client, 200, "", body.to_string().as_bytes());
                }
                ProxyFault::DroppedUpgrade if is_subscription => {
                    let offset = bytes.windows(9).position(|window| window.eq_ignore_ascii_case(b"\nupgrade:"));
                    bytes[offset.unwrap() + 1] = b'x';
                }
                ProxyFault::PeerlessBackend if is_peerless == Some(true) && !bytes.starts_with(b"GET ") => {
                    let response = format_refusal(503, "not_caught_up");
                    client.write_all(if is_submission { response.as_bytes() } else { &[] })?;
                    continue;
                }
                ProxyFault::SlowUpload(bytes_per_second) => {
                    let mut idle_time = self.link_idle_time.lock().unwrap();
                    *idle_time = Instant::now().max(*idle_time) + Duration::from_secs(size as u64) / bytes_per_second;
                    let delay = idle_time.saturating_duration_since(Instant::now());
                    drop(idle_time);
                    std::thread::sleep(delay);
                }
                _ => {}
            }
            gateway.write_all(bytes)?;
        }
    }
}
