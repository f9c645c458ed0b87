"""Checks the record of a `tilbury bench` run against the promises P1 to P5."""
