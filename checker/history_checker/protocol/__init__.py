"""The protocol, implemented from the pages of docs/specification/ alone."""
