//! A synthetic chain.
