//! One syncing node and its peers, on links with limited bandwidth, in virtual time.

mod catch_up;
mod chain;
mod chunks;
mod cluster;
mod false_claims;
mod faulty_peers;
mod old_chains;
mod own_blocks;
mod prefetch;
mod round_trips;
mod slow_links;
mod trust;
