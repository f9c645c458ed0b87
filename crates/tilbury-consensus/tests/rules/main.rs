//! One scripted scenario per rule of the protocol. Each runs one real engine against scripted peers.

mod announcements;
mod blocks;
mod catching_up;
mod chain;
mod continuity;
mod grants;
mod handoff;
mod migration;
mod node;
mod peers;
mod pending_quorums;
mod recovery;
mod restart;
mod rivals;
mod rounds;
mod skipped_signatures;
mod starvation;
mod votes;
