"""One module per part of a history. Each adds its violations and counts to a report."""
